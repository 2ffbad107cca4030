package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/semaphore"
)

const (
	// The queue to the applier holds at most so many transactions and bytes.
	maxQueuedTransactions = 8192
	maxQueuedBytes        = 4 * maxTransactionBytes
	confirmationInterval  = 500 * time.Millisecond
)

// errDiscontinuous means that the stream does not continue the origin's history.
var errDiscontinuous = errors.New("the slot does not resume at the last applied transaction, as after a restore or a recreated slot")

// decoder turns the replication stream into transactions.
type decoder struct {
	*session
	conn         *pgconn.PgConn
	transactions chan<- *transaction
	// expected is the transaction that must come first, until it has. It is zero after a gap.
	expected   position
	bindings   map[uint32][]binding
	current    *transaction
	isRepeated bool
	// isExpectedPartial is set if the expected transaction must be applied again.
	isExpectedPartial bool
	// described is the relation of the last Relation message, until the next other message.
	described   *pglogrepl.RelationMessage
	confirmedAt time.Time
	// streams holds the transactions that are sent before their commits. current is one of them while isInStream is set.
	streams    map[transactionID]*transaction
	isInStream bool
	// These are reused for each row.
	row                rowMessage
	oldTexts, newTexts [][]byte
	// hasMarker is set once the stream is past the schema's snapshot.
	hasMarker bool
}

func newDecoder(s *session, conn *pgconn.PgConn, transactions chan<- *transaction) *decoder {
	d := &decoder{session: s, conn: conn, transactions: transactions, bindings: map[uint32][]binding{}, streams: map[transactionID]*transaction{}}
	s.queuedBytes = semaphore.NewWeighted(maxQueuedBytes)
	if !s.applier.isDiscarding {
		d.expected, d.isExpectedPartial = s.applier.state.applied, s.applier.state.isPartial
	}
	return d
}

func (d *decoder) run(start pglogrepl.LSN) error {
	defer func() {
		d.current.release()
		for _, open := range d.streams {
			open.release()
		}
	}()
	slot := quoteIdentifier(d.config.GetSlot())
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '2'", "streaming 'on'", "messages 'true'", "publication_names '" + slot + "'"}}
	if err := pglogrepl.StartReplication(d.ctx, d.conn, slot, start, options); err != nil {
		return fmt.Errorf("start replication: %w", err)
	}
	// A context would cost each message a registration.
	socket := d.conn.Conn()
	defer context.AfterFunc(d.ctx, func() { _ = socket.Close() })()
	for {
		message, err := d.conn.ReceiveMessage(context.Background())
		switch message := message.(type) {
		case *pgproto3.CopyData:
			err = d.handleCopyData(message.Data)
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = errors.New("the server ended the stream")
		}
		if err != nil {
			return fmt.Errorf("decode changes: %w", err)
		}
	}
}

func (d *decoder) handleCopyData(data []byte) error {
	if len(data) > 0 && data[0] == pglogrepl.XLogDataByteID {
		wal, err := pglogrepl.ParseXLogData(data[1:])
		if err != nil {
			return err
		}
		if err := d.handleMessage(wal.WALData); err != nil {
			return err
		}
	}
	if time.Since(d.confirmedAt) < confirmationInterval {
		return nil
	}
	// The slot keeps the last durable transaction itself, for the check of continuity.
	d.confirmedAt = time.Now()
	return pglogrepl.SendStandbyStatusUpdate(d.ctx, d.conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: pglogrepl.LSN(d.applier.durableLSN.Load())})
}

func (d *decoder) handleMessage(data []byte) error {
	switch pglogrepl.MessageType(data[0]) {
	case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
		if err := d.row.parse(data, d.isInStream); err != nil {
			return err
		}
		return d.addRow()
	default:
	}
	message, err := pglogrepl.ParseV2(data, d.isInStream)
	d.described = nil
	switch message := message.(type) {
	case *pglogrepl.BeginMessage:
		d.current = &transaction{id: transactionID(message.Xid)}
		return d.setPosition(position{message.FinalLSN, message.CommitTime.UnixMicro()})
	case *pglogrepl.RelationMessageV2:
		d.described = &message.RelationMessage
		d.bindRelation(d.described)
	case *pglogrepl.TruncateMessageV2:
		if slices.ContainsFunc(message.RelationIDs, func(id uint32) bool { return len(d.bindings[id]) > 0 }) {
			d.current.gapCause = "a table was truncated"
		}
	case *pglogrepl.LogicalDecodingMessageV2:
		if message.Transactional && message.Prefix == d.token {
			return d.handleOwnMessage(strings.Fields(string(message.Content)))
		}
	case *pglogrepl.CommitMessage:
		return d.commitTransaction()
	case *pglogrepl.StreamStartMessageV2:
		d.startStreamBlock(transactionID(message.Xid))
	case *pglogrepl.StreamStopMessageV2:
		return d.stopStreamBlock()
	case *pglogrepl.StreamAbortMessageV2:
		d.abortStream(message)
	case *pglogrepl.StreamCommitMessageV2:
		return d.commitStream(message)
	}
	return err
}

// setPosition sets that of the current transaction, which must be the expected one if it is the first.
func (d *decoder) setPosition(committed position) error {
	if d.isRepeated = d.expected != (position{}); d.isRepeated && committed != d.expected {
		return errDiscontinuous
	}
	d.current.position, d.expected, d.isRepeated = committed, position{}, d.isRepeated && !d.isExpectedPartial
	return nil
}

func (d *decoder) commitTransaction() error {
	if d.isRepeated {
		d.current.release()
		return nil
	}
	if err := d.queuedBytes.Acquire(d.ctx, d.current.getQueuedBytes()); err != nil {
		return err
	}
	select {
	case d.transactions <- d.current:
		d.current = nil
		return nil
	case <-d.ctx.Done():
		return d.ctx.Err()
	}
}

func (d *decoder) handleOwnMessage(fields []string) (err error) {
	if fields[0] == "marker" {
		d.hasMarker = true
		d.current.marker, err = parseMarker(fields[1:])
	} else {
		d.current.write = d.writer.takeWrite(fields[1:])
	}
	return err
}
