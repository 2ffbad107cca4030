package load

import (
	"errors"
	"fmt"
	"strconv"
)

// Protocol is what a server speaks.
type Protocol uint8

// The protocols.
const (
	RESP Protocol = iota
	// Memcached is the meta text protocol: mg and ms.
	Memcached
)

// Command is how a request reads its keys.
type Command string

// The commands. With Memcached, each is a pipeline of mg.
const (
	// Get is a pipeline of one GET per key.
	Get            Command = "GET"
	MultiGet       Command = "MGET"
	VersionedMulti Command = "LS.MGET"
)

var (
	lineEnd       = []byte("\r\n")
	errIncomplete = errors.New("the reply is incomplete")
)

func appendLine(output []byte, prefix string, number int) []byte {
	return append(strconv.AppendInt(append(output, prefix...), int64(number), 10), '\r', '\n')
}

func appendBulk(output, text []byte) []byte {
	return append(append(appendLine(output, "$", len(text)), text...), '\r', '\n')
}

// appendRead appends the part of a request that names key, which is at position among keyCount.
func (p Protocol) appendRead(output []byte, command Command, key []byte, position, keyCount int) []byte {
	switch {
	case p == Memcached:
		return append(append(append(output, "mg "...), key...), " v\r\n"...)
	case command == Get:
		output = append(output, "*2\r\n$3\r\nGET\r\n"...)
	case position == 0:
		output = appendBulk(appendLine(output, "*", keyCount+1), []byte(command))
	}
	return appendBulk(output, key)
}

func (p Protocol) appendWrite(output, key, value []byte) []byte {
	if p == Memcached {
		output = appendLine(append(append(output, "ms "...), key...), " ", len(value))
		return append(append(output, value...), lineEnd...)
	}
	return appendBulk(appendBulk(append(output, "*3\r\n$3\r\nSET\r\n"...), key), value)
}

func (p Protocol) getWriteReply() string { return [...]string{RESP: "+OK\r\n", Memcached: "HD\r\n"}[p] }

// replyParser consumes input. After an error, its methods do nothing.
type replyParser struct {
	input []byte
	err   error
}

func (r *replyParser) expectText(text string) {
	switch {
	case r.err != nil:
	case len(r.input) >= len(text) && string(r.input[:len(text)]) == text:
		r.input = r.input[len(text):]
	case len(r.input) < len(text) && string(r.input) == text[:len(r.input)]:
		r.err = errIncomplete
	default:
		r.err = fmt.Errorf("reply continues with %.80q, expected %q", r.input, text)
	}
}

func (r *replyParser) parseNumberLine(prefix string) (number int) {
	if r.expectText(prefix); r.err != nil {
		return 0
	}
	for ; len(r.input) > 0 && r.input[0]-'0' <= 9; r.input = r.input[1:] {
		number = number*10 + int(r.input[0]-'0')
	}
	r.expectText("\r\n")
	return number
}

func (r *replyParser) parseBulk(prefix string) (text []byte) {
	size := r.parseNumberLine(prefix)
	if r.err == nil && len(r.input) < size {
		r.err = errIncomplete
	}
	if r.err != nil {
		return nil
	}
	text, r.input = r.input[:size], r.input[size:]
	r.expectText("\r\n")
	return text
}

// parseRead consumes the part of a reply that answers the key at position, and returns its value.
func (p Protocol) parseRead(r *replyParser, command Command, position, keyCount int) []byte {
	if p == Memcached {
		return r.parseBulk("VA ")
	}
	if command != Get && position == 0 {
		if count := r.parseNumberLine("*"); r.err == nil && count != keyCount {
			r.err = fmt.Errorf("reply has %d elements, expected %d", count, keyCount)
		}
	}
	if command != VersionedMulti {
		return r.parseBulk("$")
	}
	value := r.parseBulk("*4\r\n$")
	r.parseNumberLine(":")
	r.expectText("$5\r\nfresh\r\n")
	r.parseBulk("$")
	return value
}
