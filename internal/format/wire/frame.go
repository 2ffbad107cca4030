package wire

import (
	"encoding/binary"
	"fmt"
)

// Preamble starts every connection between roles. Its last byte is the version
// of the framing. The messages have a Version of their own.
const Preamble = "LODESTAR\x01"

// MaxFrameBytes bounds one frame's body.
const MaxFrameBytes = 8 << 20

// FrameHeaderBytes is the size of the little-endian length before each body.
const FrameHeaderBytes = 4

// Type identifies a message. It is the first byte of a frame's body.
type Type uint8

// Each group of messages has a range of types.
const (
	firstLinkType   Type = 1
	firstCacheType  Type = 16
	firstLogType    Type = 64
	firstOriginType Type = 128
)

// Message is the body of one frame. A frame holds one request or reply, and
// the transport batches frames into socket writes.
type Message interface {
	Coder
	Type() Type
}

// AppendFrame appends the frame of message to destination, in the latest version.
func AppendFrame(destination []byte, message Message) []byte {
	return AppendFrameOfVersion(destination, message, LatestVersion)
}

// AppendFrameOfVersion is AppendFrame without the fields that version lacks.
// The receiver rejects a frame above MaxFrameBytes, and closes its connection.
func AppendFrameOfVersion(destination []byte, message Message, version Version) []byte {
	start := len(destination)
	destination = runCodec(Codec{data: append(destination, 0, 0, 0, 0, byte(message.Type())), version: version}, message).data
	size := len(destination) - start - FrameHeaderBytes
	binary.LittleEndian.PutUint32(destination[start:], uint32(size))
	return destination
}

// ParseFrame decodes the first frame of data and returns its size. If the frame
// is incomplete, the message is nil and the size is the least that data must
// grow to. The byte slices in the message alias data.
func ParseFrame(data []byte) (Message, int, error) { return parseFrame(data, newMessage) }

// maxReusedMessages bounds the messages of each type that a Parser keeps.
const maxReusedMessages = 256

// Parser is ParseFrame without an allocation for each Fetch and FetchReply. They
// are valid until Reset. The zero value is ready.
type Parser struct {
	fetches []Fetch
	replies []FetchReply
}

// ParseFrame is as the function ParseFrame.
func (p *Parser) ParseFrame(data []byte) (Message, int, error) { return parseFrame(data, p.newMessage) }

// IsFull reports whether Reset is due.
func (p *Parser) IsFull() bool { return len(p.fetches)+len(p.replies) >= maxReusedMessages }

// Reset reuses the messages that ParseFrame has returned.
func (p *Parser) Reset() {
	clear(p.fetches)
	clear(p.replies)
	p.fetches, p.replies = p.fetches[:0], p.replies[:0]
}

func (p *Parser) newMessage(messageType Type) Message {
	switch messageType {
	case typeFetch:
		p.fetches = append(p.fetches, Fetch{})
		return &p.fetches[len(p.fetches)-1]
	case typeFetchReply:
		p.replies = append(p.replies, FetchReply{})
		return &p.replies[len(p.replies)-1]
	default:
		return newMessage(messageType)
	}
}

func parseFrame(data []byte, newMessage func(Type) Message) (Message, int, error) {
	if len(data) < FrameHeaderBytes {
		return nil, FrameHeaderBytes, nil
	}
	bodySize := binary.LittleEndian.Uint32(data)
	if bodySize == 0 || bodySize > MaxFrameBytes {
		return nil, 0, fmt.Errorf("%w: frame size is %d, expected 1 to %d", ErrMalformed, bodySize, MaxFrameBytes)
	}
	size := FrameHeaderBytes + int(bodySize)
	if len(data) < size {
		return nil, size, nil
	}
	message := newMessage(Type(data[FrameHeaderBytes]))
	if message == nil {
		return nil, 0, fmt.Errorf("%w: message type %d is unknown", ErrMalformed, data[FrameHeaderBytes])
	}
	if err := Decode(data[FrameHeaderBytes+1:size], message); err != nil {
		return nil, 0, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, size, nil
}

func newMessage(messageType Type) Message {
	switch {
	case messageType >= firstOriginType:
		return newOriginMessage(messageType)
	case messageType >= firstLogType:
		return newLogMessage(messageType)
	case messageType >= firstCacheType:
		return newCacheMessage(messageType)
	default:
		return newLinkMessage(messageType)
	}
}
