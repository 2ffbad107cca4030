// Package protocol reads PostgreSQL's wire protocol where the driver would be too slow, or would take unbounded memory.
package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

// newTupleType precedes the new row in a message.
const newTupleType = 'N'

// TupleColumn is one column of a decoded row. Text is nil for NULL, for an unchanged TOAST value, and for a skipped one.
type TupleColumn struct {
	Text        []byte
	IsUnchanged bool
	// isBinary is set if Text is in PostgreSQL's binary format instead.
	isBinary bool
	// IsSkipped is set if messageLimiter has removed the value.
	IsSkipped bool
	// prefix, unless nil, is the start of a skipped value, after which that has only spaces.
	prefix []byte
}

// IsSkippedKey reports whether c was skipped, and is too long for a key even without the padding of the type of field.
func (c *TupleColumn) IsSkippedKey(field *mapping.Field) bool {
	return c.IsSkipped && (c.prefix == nil || !field.IsPadded())
}

// GetFieldText is GetText, except that a key may lack a part of its padding.
func (c *TupleColumn) GetFieldText(field *mapping.Field, isKey bool) (text []byte, isConverted bool) {
	if isKey && c.IsSkipped && !c.IsSkippedKey(field) {
		return c.prefix, true
	}
	return c.GetText(field)
}

// GetText also returns nil for a skipped value, or a binary one that field cannot convert, and then false.
func (c *TupleColumn) GetText(field *mapping.Field) (text []byte, isConverted bool) {
	if !c.isBinary {
		return c.Text, !c.IsSkipped
	}
	text = field.ConvertBinary(c.Text)
	return text, text != nil
}

// RowMessage is an Insert, Update or Delete message of pgoutput. pglogrepl's parser
// allocates twice per column and copies each byte, which was most of the decoder's time.
type RowMessage struct {
	// SubtransactionID is that of the change's subtransaction or transaction within a stream, and otherwise 0.
	SubtransactionID uint32
	RelationID       uint32
	IsInsert         bool
	// OldTuple or NewTuple is empty if the message has none.
	OldTuple, NewTuple []TupleColumn
}

// Parse replaces m with the message in data. The columns alias data.
func (m *RowMessage) Parse(data []byte, isInStream bool) error {
	r := messageReader{data: data}
	messageType := pglogrepl.MessageType(r.readByte())
	*m = RowMessage{IsInsert: messageType == pglogrepl.MessageTypeInsert, OldTuple: m.OldTuple[:0], NewTuple: m.NewTuple[:0]}
	if isInStream {
		m.SubtransactionID = r.readUint32()
	}
	m.RelationID = r.readUint32()
	for len(r.data) > 0 {
		if r.readByte() == newTupleType {
			m.NewTuple = r.appendTuple(m.NewTuple)
		} else {
			m.OldTuple = r.appendTuple(m.OldTuple)
		}
	}
	if r.isMalformed {
		return fmt.Errorf("a message of type %q and %d bytes is malformed, expected rows", byte(messageType), len(data))
	}
	return nil
}

// messageReader returns zeros once data is malformed.
type messageReader struct {
	data        []byte
	isMalformed bool
}

func (r *messageReader) readBytes(count uint32) []byte {
	if uint64(count) > uint64(len(r.data)) {
		r.data, r.isMalformed = nil, true
		return make([]byte, 4)
	}
	result := r.data[:count]
	r.data = r.data[count:]
	return result
}

func (r *messageReader) readByte() byte     { return r.readBytes(1)[0] }
func (r *messageReader) readUint32() uint32 { return binary.BigEndian.Uint32(r.readBytes(4)) }

func (r *messageReader) appendTuple(tuple []TupleColumn) []TupleColumn {
	for range binary.BigEndian.Uint16(r.readBytes(2)) {
		switch r.readByte() {
		case pglogrepl.TupleDataTypeText:
			tuple = append(tuple, TupleColumn{Text: r.readBytes(r.readUint32())})
		case pglogrepl.TupleDataTypeBinary:
			tuple = append(tuple, TupleColumn{Text: r.readBytes(r.readUint32()), isBinary: true})
		case pglogrepl.TupleDataTypeNull:
			tuple = append(tuple, TupleColumn{})
		case pglogrepl.TupleDataTypeToast:
			tuple = append(tuple, TupleColumn{IsUnchanged: true})
		case skippedTupleType:
			tuple = append(tuple, TupleColumn{IsSkipped: true})
		case paddedTupleType:
			tuple = append(tuple, TupleColumn{IsSkipped: true, prefix: r.readBytes(r.readUint32())})
		default:
			r.data, r.isMalformed = nil, true
			return tuple
		}
	}
	return tuple
}
