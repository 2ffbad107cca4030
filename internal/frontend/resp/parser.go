package resp

import (
	"bytes"
	"errors"
	"fmt"

	"example.com/lodestar/internal/keyspace"
)

const (
	// argumentFramingBytes bounds the header and terminator of a legal argument.
	argumentFramingBytes = 16
	// maxCommandBytes holds the largest legal command.
	maxCommandBytes = (keyspace.MaxKeysPerCommand + 1) * (keyspace.MaxKeyBytes + argumentFramingBytes)

	// Oversized input is discarded up to these limits. Past them the connection closes.
	maxDiscardedBytes     = 512 << 20
	maxDiscardedArguments = 1 << 24

	maxLengthDigits = 18
)

var errMissingTerminator = errors.New("bulk string is not followed by CRLF; its declared length is wrong")

// frame describes the command at the start of some input.
type frame struct {
	// name is nil if it is incomplete, or if the command is empty.
	name []byte
	// argumentCount excludes the name. Past keyspace.MaxKeysPerCommand, the parser does not return the arguments.
	argumentCount int
	isComplete    bool
	isInline      bool
	// size covers the command or, if it is incomplete, its complete elements.
	size int

	// The following fields describe an incomplete command.

	// remainingCount is the number of elements after size, or 0 if the array header is incomplete.
	remainingCount int
	// pendingBytes is the declared size of the first of those, or -1.
	pendingBytes int
	// requiredBytes is a lower bound on the size of the command.
	requiredBytes int
}

// parse describes the command at the start of input, which is not empty, and
// appends its complete arguments, which alias input. An error is fatal to the connection.
func (f *frame) parse(input []byte, arguments [][]byte) ([][]byte, error) {
	*f = frame{pendingBytes: -1, requiredBytes: len(input) + 1}
	if input[0] != '*' {
		return f.parseInline(input, arguments)
	}
	count, offset, err := parseHeader(input, 0, '*', maxDiscardedArguments)
	if offset == 0 {
		return arguments, err
	}
	f.argumentCount = count - 1
	remainingCount := count
	for ; remainingCount > 0 && count <= keyspace.MaxKeysPerCommand+1; remainingCount-- {
		size, start := parseShortHeader(input, offset)
		if start == 0 {
			if size, start, err = parseHeader(input, offset, '$', maxDiscardedBytes); err != nil {
				return arguments, err
			} else if start == 0 {
				break
			}
		}
		end := start + size
		if end+2 > len(input) {
			f.pendingBytes, f.requiredBytes = size, end+2
			break
		}
		if input[end] != '\r' || input[end+1] != '\n' {
			return arguments, errMissingTerminator
		}
		if remainingCount == count {
			f.name = input[start:end:end]
		} else {
			arguments = append(arguments, input[start:end:end])
		}
		offset = end + 2
	}
	f.size, f.remainingCount, f.isComplete = offset, remainingCount, remainingCount == 0
	return arguments, nil
}

// parseShortHeader is parseHeader for a bulk length of two digits, which most keys
// have. It is small enough to be inlined. For any other input, nextOffset is 0.
func parseShortHeader(input []byte, offset int) (length, nextOffset int) {
	if header := input[offset:]; len(header) >= 5 && header[0] == '$' && string(header[3:5]) == "\r\n" && header[1]-'0' <= 9 && header[2]-'0' <= 9 {
		return int(header[1]-'0')*10 + int(header[2]-'0'), offset + 5
	}
	return 0, 0
}

// parseRepeat parses a command that consists of prefix and one key. It returns a
// size of 0 unless the command is complete, valid and within the limits.
func parseRepeat(input, prefix []byte) (key []byte, size int) {
	if !bytes.HasPrefix(input, prefix) {
		return nil, 0
	}
	keyBytes, start := parseShortHeader(input, len(prefix))
	if start == 0 {
		keyBytes, start, _ = parseHeader(input, len(prefix), '$', keyspace.MaxKeyBytes) // The full parser reports an error.
	}
	end := start + keyBytes
	if start == 0 || end+2 > len(input) || input[end] != '\r' || input[end+1] != '\n' {
		return nil, 0
	}
	return input[start:end:end], end + 2
}

// parseHeader reads a marker, a length and CRLF at offset. The offset of what
// follows is 0 if the header is incomplete or malformed.
func parseHeader(input []byte, offset int, marker byte, limit int) (length, nextOffset int, err error) {
	index := offset + 1
	for ; index < len(input) && index <= offset+maxLengthDigits && input[index]-'0' <= 9; index++ {
		length = length*10 + int(input[index]-'0')
	}
	if index+1 < len(input) && input[offset] == marker && index > offset+1 && input[index] == '\r' && input[index+1] == '\n' && length <= limit {
		return length, index + 2, nil
	}
	return 0, 0, diagnoseHeader(input[offset:], index-offset, marker, length, limit)
}

// diagnoseHeader returns nil if header, whose digits end at digitsEnd, may still become valid.
func diagnoseHeader(header []byte, digitsEnd int, marker byte, length, limit int) error {
	quantity := "bulk length"
	if marker == '*' {
		quantity = "multibulk length"
	}
	switch {
	case len(header) > 0 && header[0] != marker:
		return fmt.Errorf("expected '%c', got %s", marker, quoteText(header[:1]))
	case digitsEnd >= len(header), digitsEnd > 1 && string(header[digitsEnd:]) == "\r":
		return nil
	case length > limit && header[digitsEnd] == '\r':
		return fmt.Errorf("%s is %d, which exceeds the limits of %d keys per command and %d bytes per value",
			quantity, length, keyspace.MaxKeysPerCommand, keyspace.MaxValueBytes)
	}
	line, _, _ := bytes.Cut(header[1:], []byte("\r\n"))
	return fmt.Errorf("invalid %s %s, expected decimal digits and CRLF", quantity, quoteText(line))
}

// estimateSize returns a buffer size above capacity for an incomplete command. It
// is exact if only the last argument is missing, as with a large value.
func (f *frame) estimateSize(capacity int) int {
	if f.remainingCount == 1 && f.pendingBytes >= 0 {
		return f.requiredBytes
	}
	return min(max(f.requiredBytes, capacity+capacity/4), maxCommandBytes)
}
