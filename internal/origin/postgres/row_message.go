package postgres

import (
	"encoding/binary"
	"fmt"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/origin/postgres/mapping"
)

// newTupleType precedes the new row in a message.
const newTupleType = 'N'

// tupleColumn is one column of a decoded row. text is nil for NULL, for an unchanged TOAST value, and for a skipped one.
type tupleColumn struct {
	text        []byte
	isUnchanged bool
	// isBinary is set if text is in PostgreSQL's binary format instead.
	isBinary bool
	// isSkipped is set if messageLimiter has removed the value.
	isSkipped bool
}

// getText also returns nil for a skipped value, or a binary one that field cannot convert, and then false.
func (c *tupleColumn) getText(field *mapping.Field) (text []byte, isConverted bool) {
	if !c.isBinary {
		return c.text, !c.isSkipped
	}
	text = field.ConvertBinary(c.text)
	return text, text != nil
}

// rowMessage is an Insert, Update or Delete message of pgoutput. pglogrepl's parser
// allocates twice per column and copies each byte, which was most of the decoder's time.
type rowMessage struct {
	// subtransactionID is that of the change's subtransaction or transaction within a stream, and otherwise 0.
	subtransactionID transactionID
	relationID       uint32
	// oldTuple or newTuple is empty if the message has none.
	oldTuple, newTuple []tupleColumn
}

// parse replaces m with the message in data. The columns alias data.
func (m *rowMessage) parse(data []byte, isInStream bool) error {
	r := messageReader{data: data}
	messageType := pglogrepl.MessageType(r.readByte())
	*m = rowMessage{oldTuple: m.oldTuple[:0], newTuple: m.newTuple[:0]}
	if isInStream {
		m.subtransactionID = transactionID(r.readUint32())
	}
	m.relationID = r.readUint32()
	for len(r.data) > 0 {
		if r.readByte() == newTupleType {
			m.newTuple = r.appendTuple(m.newTuple)
		} else {
			m.oldTuple = r.appendTuple(m.oldTuple)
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

func (r *messageReader) appendTuple(tuple []tupleColumn) []tupleColumn {
	for range binary.BigEndian.Uint16(r.readBytes(2)) {
		switch r.readByte() {
		case pglogrepl.TupleDataTypeText:
			tuple = append(tuple, tupleColumn{text: r.readBytes(r.readUint32())})
		case pglogrepl.TupleDataTypeBinary:
			tuple = append(tuple, tupleColumn{text: r.readBytes(r.readUint32()), isBinary: true})
		case pglogrepl.TupleDataTypeNull:
			tuple = append(tuple, tupleColumn{})
		case pglogrepl.TupleDataTypeToast:
			tuple = append(tuple, tupleColumn{isUnchanged: true})
		case skippedTupleType:
			tuple = append(tuple, tupleColumn{isSkipped: true})
		default:
			r.data, r.isMalformed = nil, true
			return tuple
		}
	}
	return tuple
}
