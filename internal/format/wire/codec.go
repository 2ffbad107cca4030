// Package wire defines the messages between roles and their binary encoding.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"example.com/lodestar/internal/keyspace"
)

// ErrMalformed marks input that is not a valid encoding.
var ErrMalformed = errors.New("malformed encoding")

// Codec encodes or decodes. A type lists its fields once, in a Code method,
// and that method serves both directions.
type Codec struct {
	data       []byte // the output when encoding, the remaining input when decoding
	isDecoding bool
	err        error
	version    Version // the receiver's when encoding; 0 is the latest
}

// Coder is a value that a Codec can encode and decode.
type Coder interface{ Code(c *Codec) }

// Append appends the encoding of value to destination.
func Append(destination []byte, value Coder) []byte {
	return runCodec(Codec{data: destination}, value).data
}

// Decode fills value from data. The byte slices in value alias data.
func Decode(data []byte, value Coder) error {
	codec := runCodec(Codec{data: data, isDecoding: true}, value)
	if codec.err == nil && len(codec.data) > 0 {
		codec.Fail("%d trailing bytes", len(codec.data))
	}
	return codec.err
}

// codecPool saves an allocation per message: a Codec escapes through Coder.
var codecPool = sync.Pool{New: func() any { return new(Codec) }}

func runCodec(state Codec, value Coder) Codec {
	codec, _ := codecPool.Get().(*Codec)
	*codec = state
	value.Code(codec)
	state, *codec = *codec, Codec{}
	codecPool.Put(codec)
	return state
}

// IsDecoding reports the direction, for Code methods that validate their input.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// Fail records a decoding error. The first error is kept.
func (c *Codec) Fail(format string, values ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, values...))
	}
	c.data = nil
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Int codes an integer as a varint. A negative value takes 10 bytes.
func Int[T integer](c *Codec, value *T) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, uint64(*value))
		return
	}
	if len(c.data) > 0 && c.data[0] < 0x80 {
		*value, c.data = T(c.data[0]), c.data[1:]
		return
	}
	decoded, size := binary.Uvarint(c.data)
	if size <= 0 || uint64(T(decoded)) != decoded {
		c.Fail("truncated or out-of-range %T", *value)
		return
	}
	*value, c.data = T(decoded), c.data[size:]
}

// Bool codes a boolean.
func Bool(c *Codec, value *bool) {
	var octet uint8
	if *value {
		octet = 1
	}
	Int(c, &octet)
	if c.isDecoding {
		*value = octet != 0
	}
}

// codeLength codes a count of elements that take at least one byte each, so
// that a decoder allocates in proportion to its input.
func codeLength(c *Codec, length int) int {
	Int(c, &length)
	if c.isDecoding && (c.err != nil || length < 0 || length > len(c.data)) {
		c.Fail("length is %d with %d bytes remaining", length, len(c.data))
		return 0
	}
	return length
}

// Bytes codes a byte slice. The decoded slice aliases the input.
func Bytes(c *Codec, value *[]byte) {
	length := codeLength(c, len(*value))
	if c.isDecoding {
		*value, c.data = c.data[:length:length], c.data[length:]
	} else {
		c.data = append(c.data, *value...)
	}
}

// String codes a string.
func String(c *Codec, value *string) {
	length := codeLength(c, len(*value))
	if c.isDecoding {
		*value, c.data = string(c.data[:length]), c.data[length:]
	} else {
		c.data = append(c.data, *value...)
	}
}

// Slice codes a slice whose elements codeElement codes.
func Slice[T any](c *Codec, values *[]T, codeElement func(*Codec, *T)) {
	length := codeLength(c, len(*values))
	if c.isDecoding {
		*values = make([]T, length)
	}
	for index := 0; index < length && c.err == nil; index++ {
		codeElement(c, &(*values)[index])
	}
}

// TrailingSlice is Slice for a last field that earlier encodings lack. An empty
// slice takes no bytes, and decodes as nil.
func TrailingSlice[T any](c *Codec, values *[]T, codeElement func(*Codec, *T)) {
	if c.isDecoding && len(c.data) > 0 || !c.isDecoding && len(*values) > 0 {
		Slice(c, values, codeElement)
	}
	if c.isDecoding && len(*values) == 0 {
		*values = nil
	}
}

// Offset codes a log offset.
func Offset(c *Codec, offset *keyspace.Offset) {
	Int(c, &offset.LogID)
	Int(c, &offset.Index)
}
