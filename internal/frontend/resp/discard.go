package resp

import (
	"bytes"
	"fmt"

	"example.com/lodestar/internal/keyspace"
)

// discardState skips a rejected command without buffering it.
type discardState struct {
	isActive bool
	// errorReply is sent once the command has ended.
	errorReply []byte

	remainingCount int
	// remainingBytes is the rest of the current element, with its terminator.
	remainingBytes int

	isInline  bool
	lineBytes int
}

// skip returns how many bytes of input belong to the command, and clears isActive at its end.
func (d *discardState) skip(input []byte) (int, error) {
	if d.isInline {
		return d.skipLine(input)
	}
	offset := 0
	for {
		bodyBytes := min(max(d.remainingBytes-2, 0), len(input)-offset)
		offset, d.remainingBytes = offset+bodyBytes, d.remainingBytes-bodyBytes
		for ; d.remainingBytes > 0; offset, d.remainingBytes = offset+1, d.remainingBytes-1 {
			if offset == len(input) {
				return offset, nil
			}
			if input[offset] != "\r\n"[2-d.remainingBytes] {
				return offset, errMissingTerminator
			}
		}
		if d.remainingCount == 0 {
			d.isActive = false
			return offset, nil
		}
		size, start, err := parseHeader(input, offset, '$', maxDiscardedBytes)
		if start == 0 {
			return offset, err
		}
		offset, d.remainingBytes, d.remainingCount = start, size+2, d.remainingCount-1
	}
}

func (d *discardState) skipLine(input []byte) (int, error) {
	size := len(input)
	if end := bytes.IndexByte(input, '\n'); end >= 0 {
		size, d.isActive = end+1, false
	}
	d.lineBytes += size
	if d.lineBytes <= maxInlineBytes || d.isActive && d.lineBytes <= maxDiscardedBytes {
		return size, nil
	}
	err := &keyspace.LimitError{Quantity: "inline command size in bytes", Size: d.lineBytes, Limit: maxInlineBytes}
	if d.isActive {
		return size, fmt.Errorf("unterminated line: %w", err)
	}
	d.errorReply = appendErrorf(nil, "ERR %v; send the command as a RESP array", err)
	return size, nil
}
