package loadgen

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

// This RESP2 codec shares no code with the server that it checks.

var errMalformedReply = errors.New("malformed reply")

// AppendCommand appends the command of operation. value is that of a set.
func AppendCommand(destination []byte, operation *history.Operation, value []byte) []byte {
	key := operation.Key.String()
	arguments := []string{"LS.GET", key}
	switch operation.Kind {
	case history.KindSet:
		arguments = []string{"LS.SET", key, string(value)}
	case history.KindDelete:
		arguments = []string{"LS.DEL", key}
	default:
		if operation.MinVersion != 0 {
			arguments = append(arguments, "MINVERSION", strconv.FormatUint(uint64(operation.MinVersion), 10))
		}
		if operation.Kind == history.KindStrictGet {
			arguments = append(arguments, "STRICT")
		}
	}
	return appendArguments(destination, arguments...)
}

func appendArguments(destination []byte, arguments ...string) []byte {
	destination = fmt.Appendf(destination, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		destination = fmt.Appendf(destination, "$%d\r\n%s\r\n", len(argument), argument)
	}
	return destination
}

type replyReader struct{ *bufio.Reader }

// element is a RESP value, or the header of an array.
type element struct {
	// prefix is the type byte.
	prefix byte
	text   string
	isNil  bool
}

// ReadReply reads the reply to operation into it.
func ReadReply(reader *bufio.Reader, operation *history.Operation) error {
	_, err := readReplyValue(reader, operation)
	return err
}

// readReplyValue is ReadReply, and also returns the value of a read.
func readReplyValue(reader *bufio.Reader, operation *history.Operation) ([]byte, error) {
	r := replyReader{reader}
	first, err := r.readElement()
	switch {
	case err != nil:
		return nil, err
	case first.prefix == '-':
		return nil, applyErrorReply(operation, first.text)
	case operation.Kind.IsWrite():
		return nil, applyVersionReply(operation, first)
	case first != element{prefix: '*', text: "4"}:
		return nil, fmt.Errorf("%w: %c%.64q, expected an array of 4", errMalformedReply, first.prefix, first.text)
	}
	var value, version, state, source element
	for _, field := range []*element{&value, &version, &state, &source} {
		if *field, err = r.readElement(); err != nil {
			return nil, err
		}
	}
	operation.Source = history.ParseSource(source.text)
	if value.prefix != '$' || operation.Source == history.SourceNone || state.text != "fresh" && state.text != "stale" {
		return nil, fmt.Errorf("%w: value type %q, state %.64q, source %.64q", errMalformedReply, value.prefix, state.text, source.text)
	}
	if err := applyVersionReply(operation, version); err != nil {
		return nil, err
	}
	if !value.isNil {
		operation.Digest = history.DigestValue([]byte(value.text))
	}
	if state.text == "stale" {
		operation.Outcome = history.OutcomeStale
	}
	return []byte(value.text), nil
}

func applyVersionReply(operation *history.Operation, reply element) error {
	version, err := strconv.ParseUint(reply.text, 10, 64)
	if reply.prefix != ':' || err != nil {
		return fmt.Errorf("%w: version is %c%.64q, expected an integer", errMalformedReply, reply.prefix, reply.text)
	}
	operation.Outcome, operation.Version = history.OutcomeOK, keyspace.Version(version)
	return nil
}

func applyErrorReply(operation *history.Operation, text string) error {
	switch code, _, _ := strings.Cut(text, " "); code {
	case "RETRYAFTER":
		operation.Outcome = history.OutcomeRefused
	case "UNKNOWN":
		operation.Outcome = history.OutcomeUnknown
	case "ERR":
		operation.Outcome = history.OutcomeInvalid
	default:
		return fmt.Errorf("%w: error %.200q, expected RETRYAFTER, UNKNOWN or ERR", errMalformedReply, text)
	}
	return nil
}

func (r replyReader) readElement() (element, error) {
	line, err := r.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return element{}, fmt.Errorf("%w: line exceeds %d bytes", errMalformedReply, r.Size())
	} else if err != nil {
		return element{}, err
	}
	text, hasTerminator := strings.CutSuffix(string(line[1:]), "\r\n")
	if !hasTerminator {
		return element{}, fmt.Errorf("%w: line %.64q does not end in CRLF", errMalformedReply, line)
	}
	if line[0] != '$' {
		return element{prefix: line[0], text: text}, nil
	}
	size, err := strconv.Atoi(text)
	if err != nil || size < -1 || size > keyspace.MaxValueBytes {
		return element{}, fmt.Errorf("%w: bulk string size is %.64q", errMalformedReply, text)
	}
	if size == -1 {
		return element{prefix: '$', isNil: true}, nil
	}
	body := make([]byte, size+2)
	if _, err := io.ReadFull(r, body); err != nil {
		return element{}, err
	}
	if string(body[size:]) != "\r\n" {
		return element{}, fmt.Errorf("%w: bulk string of %d bytes does not end in CRLF", errMalformedReply, size)
	}
	return element{prefix: '$', text: string(body[:size])}, nil
}
