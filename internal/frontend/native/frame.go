package native

import (
	"encoding/binary"
	"fmt"
	"io"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// headerBytes is the size of a frame's header: the little-endian size of the
	// body in 4 bytes, then the Type.
	headerBytes = 5
	// maxEnvelopeBytes bounds a Request or Reply frame without its key, value and reason.
	maxEnvelopeBytes = 80
	// maxConditionBytes bounds the encoding of a write's condition.
	maxConditionBytes = 2 + 2*binary.MaxVarintLen64*keyspace.MaxConditionTags
	// maxRequestBytes bounds the body of a frame that a client sends.
	maxRequestBytes = maxEnvelopeBytes + maxConditionBytes + keyspace.MaxKeyBytes + keyspace.MaxValueBytes
)

// AppendFrame appends a frame to destination. body is nil for a type without one.
func AppendFrame(destination []byte, frameType Type, body wire.Coder) []byte {
	start := len(destination)
	destination = append(destination, 0, 0, 0, 0, byte(frameType))
	if body != nil {
		destination = wire.Append(destination, body)
	}
	return finishFrame(destination, start)
}

// finishFrame stores the size of the frame that runs from start to the end of destination.
func finishFrame(destination []byte, start int) []byte {
	binary.LittleEndian.PutUint32(destination[start:], uint32(len(destination)-start-headerBytes))
	return destination
}

// Frame is a received frame, or the start of one that exceeds the reader's buffer.
type Frame struct {
	Type Type
	// Body aliases the reader's buffer until the next Fill.
	Body []byte
	// MissingBytes is the part of the body that is still unread. If it is not 0,
	// the caller must call ReadRemainder next.
	MissingBytes int
}

// FrameReader splits a stream into frames, in a buffer of fixed size.
type FrameReader struct {
	source       io.Reader
	buffer       []byte
	unread       []byte
	maxBodyBytes int
}

// NewFrameReader returns a reader that rejects bodies above maxBodyBytes.
func NewFrameReader(source io.Reader, bufferBytes, maxBodyBytes int) *FrameReader {
	return &FrameReader{source: source, buffer: make([]byte, bufferBytes), maxBodyBytes: maxBodyBytes}
}

// Fill reads from the source once. Call it when ParseFrame has no more frames.
func (r *FrameReader) Fill() error {
	keptBytes := copy(r.buffer, r.unread)
	readBytes, err := io.ReadAtLeast(r.source, r.buffer[keptBytes:], 1)
	r.unread = r.buffer[:keptBytes+readBytes]
	return err
}

// ParseFrame returns the next buffered frame, or false if it needs a Fill.
func (r *FrameReader) ParseFrame() (Frame, bool, error) {
	frame, rest, err := SplitFrame(r.unread, r.maxBodyBytes)
	if len(rest) == len(r.unread) || frame.MissingBytes > 0 && len(r.unread) < len(r.buffer) {
		return Frame{}, false, err
	}
	r.unread = rest
	return frame, true, nil
}

// SplitFrame returns the frame that starts input, which may lack some bytes, and
// what follows it. rest is input if the header is incomplete or invalid.
func SplitFrame(input []byte, maxBodyBytes int) (frame Frame, rest []byte, err error) {
	if len(input) < headerBytes {
		return Frame{MissingBytes: headerBytes - len(input)}, input, nil
	}
	bodyBytes := binary.LittleEndian.Uint32(input)
	if uint64(bodyBytes) > uint64(maxBodyBytes) {
		return Frame{}, input, fmt.Errorf("%w: frame size is %d, expected at most %d", wire.ErrMalformed, bodyBytes, maxBodyBytes)
	}
	frameBytes := headerBytes + int(bodyBytes)
	end := min(frameBytes, len(input))
	return Frame{Type: Type(input[headerBytes-1]), Body: input[headerBytes:end], MissingBytes: frameBytes - end}, input[end:], nil
}

// ReadRemainder completes frame in a new allocation, if it has missing bytes.
func (r *FrameReader) ReadRemainder(frame *Frame) error {
	if frame.MissingBytes == 0 {
		return nil
	}
	body := make([]byte, len(frame.Body)+frame.MissingBytes)
	_, err := io.ReadFull(r.source, body[copy(body, frame.Body):])
	frame.Body, frame.MissingBytes = body, 0
	return err
}

// ReadFrame waits for the next frame and returns all of it.
func (r *FrameReader) ReadFrame() (Frame, error) {
	for {
		frame, isParsed, err := r.ParseFrame()
		if isParsed {
			err = r.ReadRemainder(&frame)
		} else if err == nil {
			err = r.Fill()
		}
		if isParsed || err != nil {
			return frame, err
		}
	}
}
