package resp

import (
	"bytes"
	"errors"
	"strconv"
	"strings"

	"example.com/lodestar/internal/keyspace"
)

const (
	maxInlineBytes = 64 << 10
	byteOrderMark  = "\xef\xbb\xbf"
	separators     = " \t\r"
)

var (
	errUnbalancedQuotes = errors.New("unbalanced quotes in inline command")
	errHTTPRequest      = errors.New("this port serves the Redis protocol; send HTTP requests to the node's HTTP address")
)

// parseInline parses a line of words, as typed into a terminal. It never modifies
// input, because a command may be parsed again.
func (f *frame) parseInline(input []byte, arguments [][]byte) ([][]byte, error) {
	f.isInline = true
	end := bytes.IndexByte(input[:min(len(input), maxInlineBytes)], '\n')
	if end < 0 {
		return arguments, nil
	}
	f.isComplete, f.size = true, end+1
	line := bytes.Trim(bytes.TrimPrefix(input[:end], []byte(byteOrderMark)), separators)
	for len(line) > 0 {
		word, rest, err := cutWord(line)
		if err != nil {
			return arguments, err
		}
		if f.name == nil {
			f.name = word
		} else if f.argumentCount++; f.argumentCount <= keyspace.MaxKeysPerCommand {
			arguments = append(arguments, word)
		}
		line = bytes.TrimLeft(rest, separators)
	}
	// A web page can make a browser send a request here, whose body would run as commands.
	if isKeyword(f.name, "POST") || isKeyword(f.name, "HOST:") {
		return arguments, errHTTPRequest
	}
	return arguments, nil
}

// cutWord splits off the first word of line. Between double quotes a backslash
// starts an escape; between single quotes it escapes only a single quote.
func cutWord(line []byte) (word, rest []byte, err error) {
	index := bytes.IndexAny(line, separators+`"'`)
	if index < 0 {
		return line, nil, nil
	}
	quote := line[index]
	if quote != '"' && quote != '\'' {
		return line[:index], line[index:], nil
	}
	word, rest = append([]byte{}, line[:index]...), line[index+1:]
	for len(rest) > 0 && rest[0] != quote {
		octet, size := rest[0], 1
		if octet == '\\' && len(rest) > 1 && (quote == '"' || rest[1] == quote) {
			octet, size = decodeEscape(rest)
		}
		word, rest = append(word, octet), rest[size:]
	}
	if len(rest) == 0 || len(rest) > 1 && strings.IndexByte(separators, rest[1]) < 0 {
		return nil, nil, errUnbalancedQuotes
	}
	return word, rest[1:], nil
}

// decodeEscape decodes the escape sequence at the start of text.
func decodeEscape(text []byte) (octet byte, size int) {
	if text[1] == 'x' && len(text) >= 4 {
		if value, err := strconv.ParseUint(string(text[2:4]), 16, 8); err == nil {
			return byte(value), 4
		}
	}
	if index := strings.IndexByte("nrtba", text[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	return text[1], 2
}
