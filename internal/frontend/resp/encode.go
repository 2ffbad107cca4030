package resp

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"

	"example.com/lodestar/internal/frontend"
)

type protocolVersion uint8

const (
	resp2 protocolVersion = 2
	resp3 protocolVersion = 3
)

const (
	// resultFramingBytes bounds what a reply adds to one value: an array header,
	// a bulk header, a version, a state and a source.
	resultFramingBytes = 96
	maxQuotedBytes     = 48
)

var okReply = []byte("+OK\r\n")

// numberLines[n] holds the digits of n and CRLF, little-endian, and their length in the last byte.
var numberLines = func() (lines [1000]uint64) {
	for number := range lines {
		var line [8]byte
		line[7] = byte(len(fmt.Appendf(line[:0], "%d\r\n", number)))
		lines[number] = binary.LittleEndian.Uint64(line[:])
	}
	return lines
}()

// putHeader writes the header of a number in numberLines, with no branch on its
// length, which it returns. It overwrites 8 bytes of destination.
func putHeader(destination []byte, marker byte, number int) int {
	line := numberLines[number]
	binary.LittleEndian.PutUint64(destination, line<<8|uint64(marker))
	return 1 + int(line>>56)
}

func appendHeader(output []byte, marker byte, number int) []byte {
	if free := output[len(output):cap(output)]; uint(number) < uint(len(numberLines)) && len(free) >= 8 {
		return output[:len(output)+putHeader(free, marker, number)]
	}
	return append(strconv.AppendInt(append(output, marker), int64(number), 10), '\r', '\n')
}

func appendInteger(output []byte, number int) []byte { return appendHeader(output, ':', number) }

func appendArrayHeader(output []byte, length int) []byte { return appendHeader(output, '*', length) }

func appendBulk[T string | []byte](output []byte, text T) []byte {
	return append(append(appendHeader(output, '$', len(text)), text...), '\r', '\n')
}

func appendBulks(output []byte, texts ...string) []byte {
	for _, text := range texts {
		output = appendBulk(output, text)
	}
	return output
}

func (p protocolVersion) appendMapHeader(output []byte, pairCount int) []byte {
	if p == resp3 {
		return appendHeader(output, '%', pairCount)
	}
	return appendArrayHeader(output, 2*pairCount)
}

func (p protocolVersion) appendNull(output []byte) []byte {
	if p == resp3 {
		return append(output, "_\r\n"...)
	}
	return append(output, "$-1\r\n"...)
}

// encodeText returns free-form text, which command-line clients print unescaped.
func (p protocolVersion) encodeText(text []byte) []byte {
	if p == resp2 {
		return appendBulk(nil, text)
	}
	output := append(appendHeader(nil, '=', len("txt:")+len(text)), "txt:"...)
	return append(append(output, text...), '\r', '\n')
}

// appendErrorf appends an error. No argument can end the line early.
func appendErrorf(output []byte, format string, arguments ...any) []byte {
	start := len(output)
	output = fmt.Appendf(append(output, '-'), format, arguments...)
	for index := start; index < len(output); index++ {
		if output[index] < ' ' {
			output[index] = ' '
		}
	}
	return append(output, '\r', '\n')
}

// appendFailure appends the error for a result that is not StatusOK.
func appendFailure(output []byte, result *frontend.Result) []byte {
	switch result.Status {
	case frontend.StatusRefused:
		return appendErrorf(output, "RETRYAFTER %d %s", max(1, result.RetryAfter.Milliseconds()), result.Reason)
	case frontend.StatusUnknown:
		return appendErrorf(output, "UNKNOWN %s", result.Reason)
	default:
		return appendErrorf(output, "ERR %s", result.Reason)
	}
}

// quoteText returns the start of a client's text as printable ASCII, for an error message.
func quoteText(text []byte) string {
	quoted := make([]byte, 0, maxQuotedBytes)
	for _, octet := range text {
		switch {
		case len(quoted) >= maxQuotedBytes:
			return "'" + string(quoted) + "...'"
		case octet < ' ' || octet > '~':
			quoted = fmt.Appendf(quoted, `\x%02x`, octet)
		default:
			quoted = append(quoted, octet)
		}
	}
	return "'" + string(quoted) + "'"
}

func isKeyword(argument []byte, keyword string) bool {
	return len(argument) == len(keyword) && bytes.EqualFold(argument, []byte(keyword))
}

// resultFormat is how a reply shows the result of one key.
type resultFormat uint8

const (
	// formatValue is a bulk string or null.
	formatValue resultFormat = iota + 1
	// formatVersioned is [value or null, version, state, source].
	formatVersioned
	formatLength
	formatTTL
	formatType
	// formatCount is one integer for all keys: how many exist.
	formatCount
	formatOK
	// formatApplied is 0 for an unmet condition, and otherwise 1.
	formatApplied
	formatVersion
)

func (f resultFormat) includesValue() bool { return f == formatValue || f == formatVersioned }

// appendSmallValues appends results as formatValue, up to the first that is not a small
// value or does not fit. It is the common case of appendResultStart and appendResultEnd.
func appendSmallValues(output []byte, results []frontend.Result) (extended []byte, count int) {
	size, output := len(output), output[:cap(output)]
	for ; count < len(results); count++ {
		result := &results[count]
		if result.Status != frontend.StatusOK || !result.Exists || len(result.Value) >= min(len(numberLines), len(output)-size-resultFramingBytes) {
			break
		}
		size += putHeader(output[size:], '$', len(result.Value))
		size += copy(output[size:], result.Value) + 2
		binary.BigEndian.PutUint16(output[size-2:], '\r'<<8|'\n')
	}
	return output[:size], count
}

// appendResultStart appends what precedes the value's bytes.
func (p protocolVersion) appendResultStart(output []byte, format resultFormat, result *frontend.Result, valueBytes int) []byte {
	switch format {
	case formatVersioned:
		output = append(output, "*4\r\n"...)
		fallthrough
	case formatValue:
		if !result.Exists {
			return p.appendNull(output)
		}
		return appendHeader(output, '$', valueBytes)
	case formatLength:
		return appendInteger(output, valueBytes)
	case formatTTL:
		if result.Exists {
			return appendInteger(output, -1)
		}
		return appendInteger(output, -2)
	case formatType:
		if result.Exists {
			return append(output, "+string\r\n"...)
		}
		return append(output, "+none\r\n"...)
	case formatApplied:
		if result.IsUnmet {
			return appendInteger(output, 0)
		}
		return appendInteger(output, 1)
	case formatOK, formatVersion:
		if result.IsUnmet {
			return p.appendNull(output)
		} else if format == formatOK {
			return append(output, okReply...)
		}
		return appendVersion(output, result)
	default:
		return output
	}
}

// appendResultEnd appends what follows the value's bytes, for a format that includes them.
func appendResultEnd(output []byte, format resultFormat, result *frontend.Result) []byte {
	if result.Exists {
		output = append(output, '\r', '\n')
	}
	if format != formatVersioned {
		return output
	}
	if !result.IsStale && result.Source == frontend.SourceLocal {
		return append(appendVersion(output, result), "$5\r\nfresh\r\n$5\r\nlocal\r\n"...)
	}
	state := "fresh"
	if result.IsStale {
		state = "stale"
	}
	return appendBulk(appendBulk(appendVersion(output, result), state), result.Source.String())
}

func appendVersion(output []byte, result *frontend.Result) []byte {
	return append(strconv.AppendUint(append(output, ':'), uint64(result.Version), 10), '\r', '\n')
}
