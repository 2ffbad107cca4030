package loadgen

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

// This RESP2 codec shares no code with the server that it checks.

// maxLineBytes bounds a line of a reply. A bulk string's contents are no line.
const maxLineBytes = 4 << 10

var (
	errMalformedReply = errors.New("malformed reply")
	// ErrIncompleteReply means that the input ends within a reply.
	ErrIncompleteReply = errors.New("incomplete reply")
)

// AppendCommand appends the command of operation. value is that of a set.
func AppendCommand(destination []byte, operation *history.Operation, value []byte) []byte {
	switch operation.Kind {
	case history.KindSet:
		return appendBulk(appendKey(appendCommandName(destination, "LS.SET", 2), operation.Key), value)
	case history.KindDelete:
		return appendKey(appendCommandName(destination, "LS.DEL", 1), operation.Key)
	}
	var options []string
	if operation.MinVersion != 0 {
		options = append(options, "MINVERSION", strconv.FormatUint(uint64(operation.MinVersion), 10))
	}
	if operation.Kind == history.KindStrictGet {
		options = append(options, "STRICT")
	}
	destination = appendKey(appendCommandName(destination, "LS.GET", 1+len(options)), operation.Key)
	for _, option := range options {
		destination = appendBulk(destination, option)
	}
	return destination
}

func appendPageCommand(destination []byte, page []history.Operation) []byte {
	destination = appendCommandName(destination, "LS.MGET", len(page))
	for index := range page {
		destination = appendKey(destination, page[index].Key)
	}
	return destination
}

func appendArguments(destination []byte, arguments ...string) []byte {
	destination = appendHeader(destination, '*', len(arguments))
	for _, argument := range arguments {
		destination = appendBulk(destination, argument)
	}
	return destination
}

func appendCommandName(destination []byte, name string, argumentCount int) []byte {
	return appendBulk(appendHeader(destination, '*', 1+argumentCount), name)
}

func appendKey(destination []byte, key history.Key) []byte {
	var buffer [32]byte
	return appendBulk(destination, key.Append(buffer[:0]))
}

func appendBulk[Text string | []byte](destination []byte, text Text) []byte {
	return append(append(appendHeader(destination, '$', len(text)), text...), '\r', '\n')
}

func appendHeader(destination []byte, prefix byte, size int) []byte {
	return append(strconv.AppendInt(append(destination, prefix), int64(size), 10), '\r', '\n')
}

// replyReader parses replies in place. After ErrIncompleteReply, its caller restores input and adds to it.
type replyReader struct {
	input []byte
	// failure covers the replies since it was last reset.
	failure
}

// element is a RESP value, or the header of an array.
type element struct {
	// text is part of the input.
	text []byte
	// prefix is the type byte.
	prefix byte
	isNil  bool
}

// ParseReply reads the reply to operation into it, and returns the input that follows.
func ParseReply(input []byte, operation *history.Operation) (rest []byte, err error) {
	reader := replyReader{input: input}
	_, err = reader.readReply(operation)
	return reader.input, err
}

// readOrRestore calls parse, and leaves the input unread if that fails.
func (r *replyReader) readOrRestore(parse func(*replyReader) error) error {
	input := r.input
	err := parse(r)
	if err != nil {
		r.input = input
	}
	return err
}

// readReply reads the reply to operation into it, and returns the value of a read.
func (r *replyReader) readReply(operation *history.Operation) ([]byte, error) {
	first, err := r.readElement()
	switch {
	case err != nil:
		return nil, err
	case first.prefix == '-':
		return nil, r.applyErrorReply(operation, first.text)
	case operation.Kind.IsWrite():
		version, err := first.parseNumber(':')
		operation.Outcome, operation.Version = history.OutcomeOK, keyspace.Version(version)
		return nil, err
	case first.prefix != '*' || string(first.text) != "4":
		return nil, fmt.Errorf("%w: %c%.64q, expected an array of 4", errMalformedReply, first.prefix, first.text)
	}
	return r.readAnswer(operation)
}

// readAnswer reads the value, version, state and source.
func (r *replyReader) readAnswer(operation *history.Operation) ([]byte, error) {
	value, err := r.readElement()
	if err != nil {
		return nil, err
	}
	version, err := r.readNumber(':')
	if err != nil {
		return nil, err
	}
	state, err := r.readElement()
	switch {
	case err != nil:
		return nil, err
	case string(state.text) == "fresh":
		operation.Outcome = history.OutcomeOK
	case string(state.text) == "stale":
		operation.Outcome = history.OutcomeStale
	default:
		return nil, fmt.Errorf("%w: state is %.64q, expected fresh or stale", errMalformedReply, state.text)
	}
	source, err := r.readElement()
	if err != nil {
		return nil, err
	}
	operation.Version, operation.Source = keyspace.Version(version), history.ParseSource(string(source.text))
	if value.prefix != '$' || operation.Source == history.SourceNone {
		return nil, fmt.Errorf("%w: value type %q, source %.64q", errMalformedReply, value.prefix, source.text)
	}
	if !value.isNil {
		operation.Digest = history.DigestValue(value.text)
	}
	return value.text, nil
}

// readPageHeader returns false if an error, which it applies to every key, is the whole reply.
func (r *replyReader) readPageHeader(page []history.Operation) (hasElements bool, err error) {
	header, err := r.readElement()
	if err != nil {
		return false, err
	}
	if header.prefix == '-' {
		err = r.applyErrorReply(&page[0], header.text)
		for index := range page {
			page[index].Outcome = page[0].Outcome
		}
		return false, err
	}
	if count, err := header.parseNumber('*'); err != nil || count != uint64(len(page)) {
		return false, fmt.Errorf("%w: %c%.64q, expected an array of %d", errMalformedReply, header.prefix, header.text, len(page))
	}
	return true, nil
}

func (r *replyReader) applyErrorReply(operation *history.Operation, text []byte) error {
	code, rest, _ := bytes.Cut(text, []byte(" "))
	switch string(code) {
	case "RETRYAFTER":
		digits, reason, _ := bytes.Cut(rest, []byte(" "))
		if r.reason == "" {
			r.reason = string(reason)
		}
		milliseconds, err := element{text: digits}.parseNumber(0)
		operation.Outcome, r.retryAfter = history.OutcomeRefused, max(r.retryAfter, time.Duration(milliseconds)*time.Millisecond)
		return err
	case "UNKNOWN":
		operation.Outcome, r.reason = history.OutcomeUnknown, string(rest)
	case "ERR":
		operation.Outcome, r.reason = history.OutcomeInvalid, string(rest)
	default:
		return fmt.Errorf("%w: error %.200q, expected RETRYAFTER, UNKNOWN or ERR", errMalformedReply, text)
	}
	return nil
}

// readStatus reads a simple string. An error reply is an error, but not errMalformedReply.
func (r *replyReader) readStatus() error {
	reply, err := r.readElement()
	if err == nil && reply.prefix != '+' {
		return fmt.Errorf("reply is %c%.200s, expected a simple string", reply.prefix, reply.text)
	}
	return err
}

// readUnsolicitedReply always fails. A server may send only an error unasked, before it closes the connection.
func (r *replyReader) readUnsolicitedReply() error {
	reply, err := r.readElement()
	if err == nil && reply.prefix != '-' {
		return fmt.Errorf("%w: %c%.64q follows no command", errMalformedReply, reply.prefix, reply.text)
	}
	return errors.Join(err, errConnectionFailed)
}

// readSlots reads the reply to CLUSTER SLOTS, which must list every slot in order, each with one node.
func (r *replyReader) readSlots(nodesByAddress map[string]history.NodeID) (slots slotMap, err error) {
	header, err := r.readElement()
	if err != nil || header.prefix == '-' {
		return nil, errors.Join(err, errConnectionFailed)
	}
	rangeCount, err := header.parseNumber('*')
	nextSlot := 0
	for ; err == nil && rangeCount > 0; rangeCount-- {
		// The fields are an array header, the first and last slot, an array header, the host, port and ID.
		var fields [7]string
		for index := range fields {
			field, err := r.readElement()
			if err != nil {
				return nil, err
			}
			fields[index] = string(field.text)
		}
		last, _ := strconv.Atoi(fields[2])
		node := nodesByAddress[net.JoinHostPort(fields[4], fields[5])]
		if fields[0] != "3" || fields[3] != "3" || fields[1] != strconv.Itoa(nextSlot) || last < nextSlot || node == history.NoNode {
			return nil, fmt.Errorf("%w: slot range %.64q, expected one from slot %d on a known node", errMalformedReply, fields, nextSlot)
		}
		slots, nextSlot = append(slots, slotRange{keyspace.Slot(last), node}), last+1
	}
	if err == nil && nextSlot != keyspace.SlotCount {
		return nil, fmt.Errorf("%w: %d slots are mapped, expected %d", errMalformedReply, nextSlot, keyspace.SlotCount)
	}
	return slots, err
}

func (r *replyReader) readNumber(prefix byte) (uint64, error) {
	reply, err := r.readElement()
	if err != nil {
		return 0, err
	}
	return reply.parseNumber(prefix)
}

// maxDigits is the length of the longest number that cannot overflow a uint64.
const maxDigits = 19

func (e element) parseNumber(prefix byte) (number uint64, err error) {
	isValid := e.prefix == prefix && len(e.text) > 0 && len(e.text) <= maxDigits
	for _, digit := range e.text {
		number, isValid = number*10+uint64(digit-'0'), isValid && digit-'0' <= 9
	}
	if !isValid {
		return 0, fmt.Errorf("%w: %q %.64q, expected a number of type %q", errMalformedReply, e.prefix, e.text, prefix)
	}
	return number, nil
}

func (r *replyReader) readElement() (element, error) {
	// Lines have a few bytes, for which a loop is faster than bytes.IndexByte.
	end, limit := 0, min(len(r.input), maxLineBytes)
	for end < limit && r.input[end] != '\n' {
		end++
	}
	switch {
	case end == maxLineBytes:
		return element{}, fmt.Errorf("%w: line exceeds %d bytes", errMalformedReply, maxLineBytes)
	case end == limit:
		return element{}, ErrIncompleteReply
	case end < 2 || r.input[end-1] != '\r':
		return element{}, fmt.Errorf("%w: line %.64q does not end in CRLF", errMalformedReply, r.input[:end+1])
	}
	header := element{prefix: r.input[0], text: r.input[1 : end-1]}
	r.input = r.input[end+1:]
	if header.prefix != '$' {
		return header, nil
	}
	if string(header.text) == "-1" {
		return element{prefix: '$', isNil: true}, nil
	}
	size, err := header.parseNumber('$')
	switch {
	case err != nil || size > keyspace.MaxValueBytes:
		return element{}, fmt.Errorf("%w: bulk string size is %.64q", errMalformedReply, header.text)
	case uint64(len(r.input)) < size+2:
		return element{}, ErrIncompleteReply
	case string(r.input[size:size+2]) != "\r\n":
		return element{}, fmt.Errorf("%w: bulk string of %d bytes does not end in CRLF", errMalformedReply, size)
	}
	header.text, r.input = r.input[:size], r.input[size+2:]
	return header, nil
}
