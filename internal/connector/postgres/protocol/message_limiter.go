package protocol

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgproto3"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/keyspace"
)

const (
	// maxMessageBytes is the size past which a message keeps only small columns.
	maxMessageBytes = mapping.MaxRowBytes
	// smallColumnBytes exceeds each column of a key that a client can name.
	smallColumnBytes = 2 * keyspace.MaxKeyBytes
	// skippedTupleType stands in a tuple for a column that messageLimiter has skipped. PostgreSQL has no such type.
	skippedTupleType = 'x'
	// paddedTupleType stands for one of which it has skipped only trailing spaces, which are no part of a key of type char(n).
	paddedTupleType = 'p'

	// A message starts with its type and length. XLogData then has its type, two LSNs and a time.
	headerBytes    = 5
	walHeaderBytes = 25
	// firstUserID is the lowest OID of an object that is not built in.
	firstUserID = 16384
)

// messageLimiter is a connection's input without the excess of the messages whose size the database's users decide: changed
// rows, logical messages, rows of their tables, errors and notices. pgconn would buffer each whole, which takes up to 1 GiB.
type messageLimiter struct {
	input *bufio.Reader
	// output precedes the rest of the current message, which is the next remainingBytes of input.
	output         []byte
	remainingBytes int
	// isInStream is set between pgoutput's Stream Start and Stream Stop, and hasUserRows in a result with a column of a user's table.
	isInStream, hasUserRows bool
	// err occurred while a message was rewritten, so the input cannot continue.
	err error
}

// BuildLimitedFrontend is a pgconn.Config.BuildFrontend that reads through a messageLimiter.
func BuildLimitedFrontend(input io.Reader, output io.Writer) *pgproto3.Frontend {
	return pgproto3.NewFrontend(newMessageLimiter(input), output)
}

// newMessageLimiter has a buffer of the size of PostgreSQL's own.
func newMessageLimiter(input io.Reader) *messageLimiter {
	return &messageLimiter{input: bufio.NewReaderSize(input, 8<<10)}
}

// Read returns bytes of one message.
func (l *messageLimiter) Read(buffer []byte) (int, error) {
	if l.err == nil && len(l.output) == 0 && l.remainingBytes == 0 {
		if err := l.startMessage(); err != nil {
			return 0, err
		}
	}
	if l.err != nil {
		return 0, l.err
	}
	if len(l.output) > 0 {
		count := copy(buffer, l.output)
		if l.output = l.output[count:]; len(l.output) == 0 {
			l.output = nil
		}
		return count, nil
	}
	count, err := l.input.Read(buffer[:min(len(buffer), l.remainingBytes)])
	l.remainingBytes -= count
	return count, err
}

// startMessage consumes no input if it returns an error.
func (l *messageLimiter) startMessage() error {
	start, err := l.input.Peek(headerBytes)
	if err != nil {
		return err
	}
	messageType, byteCount := start[0], 1+int(binary.BigEndian.Uint32(start[1:]))
	var changeType pglogrepl.MessageType
	if messageType == 'd' && byteCount > headerBytes+walHeaderBytes {
		if start, err = l.input.Peek(headerBytes + walHeaderBytes + 1); err != nil {
			return err
		}
		if start[headerBytes] == pglogrepl.XLogDataByteID {
			changeType = pglogrepl.MessageType(start[headerBytes+walHeaderBytes])
		}
	}
	l.remainingBytes = byteCount
	l.isInStream = changeType == pglogrepl.MessageTypeStreamStart || l.isInStream && changeType != pglogrepl.MessageTypeStreamStop
	switch {
	case messageType == 'T':
		l.rewriteMessage(l.copyRowDescription)
	case byteCount <= maxMessageBytes:
	case messageType == 'D' && l.hasUserRows:
		l.rewriteMessage(l.copyDataRow)
	case messageType == 'E' || messageType == 'N':
		l.rewriteMessage(l.copyErrorFields)
	case changeType == pglogrepl.MessageTypeInsert || changeType == pglogrepl.MessageTypeUpdate || changeType == pglogrepl.MessageTypeDelete:
		l.rewriteMessage(l.copyChangedRow)
	case changeType == pglogrepl.MessageTypeMessage:
		l.rewriteMessage(l.copyLogicalMessage)
	}
	return nil
}

func (l *messageLimiter) rewriteMessage(copyBody func()) {
	l.copyBytes(headerBytes)
	copyBody()
	l.skipBytes(l.remainingBytes)
	binary.BigEndian.PutUint32(l.output[1:], uint32(len(l.output)-1))
}

// consumeBytes reports whether the next count bytes may be read.
func (l *messageLimiter) consumeBytes(count int) bool {
	if l.err == nil && count > l.remainingBytes {
		l.err = fmt.Errorf("a message has a part of %d bytes, expected at most its remaining %d", count, l.remainingBytes)
	}
	l.remainingBytes -= count
	return l.err == nil
}

// copyBytes returns the copy, which is zeros after an error.
func (l *messageLimiter) copyBytes(count int) []byte {
	l.output = append(l.output, make([]byte, count)...)
	copied := l.output[len(l.output)-count:]
	if l.consumeBytes(count) {
		_, l.err = io.ReadFull(l.input, copied)
	}
	return copied
}

func (l *messageLimiter) skipBytes(count int) {
	if l.consumeBytes(count) {
		_, l.err = l.input.Discard(count)
	}
}

// copyColumn copies a length, which is negative for NULL, and so many bytes. It skips both if they are too many.
func (l *messageLimiter) copyColumn() (isSkipped bool) {
	count := l.copyColumnIfSmall()
	l.skipBytes(count)
	return count > 0
}

// copyColumnIfSmall is copyColumn that returns the number of bytes to skip, and leaves them in the input.
func (l *messageLimiter) copyColumnIfSmall() (excessBytes int) {
	count := max(int(int32(binary.BigEndian.Uint32(l.copyBytes(4)))), 0)
	if count <= smallColumnBytes || len(l.output)+count <= maxMessageBytes {
		l.copyBytes(count)
		return 0
	}
	l.output = l.output[:len(l.output)-4]
	return count
}

// copyTupleColumn is copyColumn that replaces the column's type, which ends the output, if it skips any bytes.
func (l *messageLimiter) copyTupleColumn() {
	typeIndex := len(l.output) - 1
	count := l.copyColumnIfSmall()
	if count == 0 {
		return
	}
	l.output = binary.BigEndian.AppendUint32(append(l.output[:typeIndex], paddedTupleType), smallColumnBytes)
	l.copyBytes(smallColumnBytes)
	if count = l.skipSpaces(count - smallColumnBytes); count > 0 {
		l.skipBytes(count)
		l.output = append(l.output[:typeIndex], skippedTupleType)
	}
}

// skipSpaces skips the spaces at the start of the next count bytes, and returns how many of those remain.
func (l *messageLimiter) skipSpaces(count int) int {
	for count > 0 && l.err == nil {
		var part []byte
		part, l.err = l.input.Peek(min(count, l.input.Size()))
		spaceCount := len(part) - len(bytes.TrimLeft(part, " "))
		l.skipBytes(spaceCount)
		if count -= spaceCount; spaceCount < len(part) {
			break
		}
	}
	return count
}

func (l *messageLimiter) copyRowDescription() {
	var description pgproto3.RowDescription
	// pgconn reports a malformed one.
	l.hasUserRows = description.Decode(l.copyBytes(min(l.remainingBytes, maxMessageBytes))) == nil &&
		slices.ContainsFunc(description.Fields, func(field pgproto3.FieldDescription) bool { return field.TableOID >= firstUserID })
}

func (l *messageLimiter) copyDataRow() {
	for range binary.BigEndian.Uint16(l.copyBytes(2)) {
		if l.copyColumn() {
			l.output = append(binary.BigEndian.AppendUint32(l.output, uint32(len(mapping.SkippedText))), mapping.SkippedText...)
		}
	}
}

// copyErrorFields keeps the start of each field.
func (l *messageLimiter) copyErrorFields() {
	for l.copyBytes(1)[0] != 0 {
		var text []byte
		for l.err = bufio.ErrBufferFull; l.err == bufio.ErrBufferFull; { //nolint:errorlint // ReadSlice does not wrap it.
			var part []byte
			part, l.err = l.input.ReadSlice(0)
			l.remainingBytes -= len(part)
			text = append(text, part[:min(len(part), smallColumnBytes-len(text))]...)
		}
		l.output = append(append(l.output, strings.ToValidUTF8(strings.TrimSuffix(string(text), "\x00"), "")...), 0)
	}
}

// copyChangeHeader copies up to the type of a pgoutput message, and the subtransaction's ID that follows that in a stream.
func (l *messageLimiter) copyChangeHeader() {
	if l.copyBytes(walHeaderBytes + 1); l.isInStream {
		l.copyBytes(4)
	}
}

// copyChangedRow follows the format of RowMessage.parse.
func (l *messageLimiter) copyChangedRow() {
	l.copyChangeHeader()
	for l.copyBytes(4); l.err == nil && l.remainingBytes > 0; {
		for range binary.BigEndian.Uint16(l.copyBytes(3)[1:]) {
			if columnType := l.copyBytes(1)[0]; columnType == pglogrepl.TupleDataTypeText || columnType == pglogrepl.TupleDataTypeBinary {
				l.copyTupleColumn()
			}
		}
	}
}

// copyLogicalMessage keeps the flags and the LSN, and empties the prefix and the content. The origin's own messages are small.
func (l *messageLimiter) copyLogicalMessage() {
	l.copyChangeHeader()
	l.copyBytes(1 + 8)
	l.output = append(l.output, make([]byte, 1+4)...)
}
