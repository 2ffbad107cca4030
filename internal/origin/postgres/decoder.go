package postgres

import (
	"bytes"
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

	"example.com/lodestar/internal/origin"
)

const (
	// The queue to the applier holds at most so many transactions and bytes.
	maxQueuedTransactions = 8192
	maxQueuedBytes        = 4 * maxTransactionBytes
	confirmationInterval  = 500 * time.Millisecond
)

// errDiscontinuous means that the stream does not continue the origin's history.
var errDiscontinuous = errors.New("the slot does not resume at the last applied transaction, as after a restore or a recreated slot")

// errColumnsMoved ends a session, so that the next one compares tuples with the current catalogs.
var errColumnsMoved = errors.New("a mapped column has another index in its table's rows, as after DROP COLUMN")

// binding locates the columns of one family in a relation's tuples.
type binding struct {
	*family
	// indexes is parallel to the family's columns, or nil if the relation lacks one of them.
	indexes []int
	// hasMoved is set if indexes differs from the schema's. Either an earlier column
	// was dropped, or another column has taken the name of a mapped one.
	hasMoved bool
}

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
	texts       [][]byte
	// hasMarker is set once the stream is past the schema's snapshot.
	hasMarker bool
}

func newDecoder(s *session, conn *pgconn.PgConn, transactions chan<- *transaction) *decoder {
	d := &decoder{session: s, conn: conn, transactions: transactions, bindings: map[uint32][]binding{}}
	s.queuedBytes = semaphore.NewWeighted(maxQueuedBytes)
	if !s.applier.isDiscarding {
		d.expected, d.isExpectedPartial = s.applier.state.applied, s.applier.state.isPartial
	}
	return d
}

func (d *decoder) run(start pglogrepl.LSN) error {
	defer func() { d.current.release() }()
	slot := quoteIdentifier(d.config.getSlot())
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "messages 'true'", "publication_names '" + slot + "'"}}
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
		message, err := pglogrepl.Parse(wal.WALData)
		if err != nil {
			return err
		}
		if err := d.handleMessage(message); err != nil {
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

func (d *decoder) handleMessage(message pglogrepl.Message) error {
	switch message := message.(type) {
	case *pglogrepl.BeginMessage:
		return d.beginTransaction(message)
	case *pglogrepl.RelationMessage:
		d.bindRelation(message)
		d.described = message
	case *pglogrepl.InsertMessage:
		return d.addRow(message.RelationID, nil, message.Tuple, true)
	case *pglogrepl.UpdateMessage:
		return d.addRow(message.RelationID, message.OldTuple, message.NewTuple, message.OldTupleType == pglogrepl.UpdateMessageTupleTypeOld)
	case *pglogrepl.DeleteMessage:
		return d.addRow(message.RelationID, message.OldTuple, nil, message.OldTupleType == pglogrepl.DeleteMessageTupleTypeOld)
	case *pglogrepl.TruncateMessage:
		d.described = nil
		if slices.ContainsFunc(message.RelationIDs, func(id uint32) bool { return len(d.bindings[id]) > 0 }) {
			d.current.gapCause = "a table was truncated"
		}
	case *pglogrepl.LogicalDecodingMessage:
		if message.Transactional && message.Prefix == d.token {
			return d.handleOwnMessage(strings.Fields(string(message.Content)))
		}
	case *pglogrepl.CommitMessage:
		return d.commitTransaction()
	}
	return nil
}

func (d *decoder) beginTransaction(begin *pglogrepl.BeginMessage) error {
	d.current = &transaction{position: position{begin.FinalLSN, begin.CommitTime.UnixMicro()}, id: transactionID(begin.Xid)}
	if d.isRepeated = d.expected != (position{}); d.isRepeated && d.current.position != d.expected {
		return errDiscontinuous
	}
	d.expected, d.isRepeated = position{}, d.isRepeated && !d.isExpectedPartial
	return nil
}

func (d *decoder) commitTransaction() error {
	if d.isRepeated {
		return nil
	}
	if err := d.queuedBytes.Acquire(d.ctx, int64(min(d.current.byteCount, maxQueuedBytes))); err != nil {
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

func (d *decoder) bindRelation(relation *pglogrepl.RelationMessage) {
	var bindings []binding
	for _, f := range d.schema.ordered {
		if f.tableID != relation.RelationID {
			continue
		}
		bound := binding{family: f}
		for _, expected := range f.columns {
			index := slices.IndexFunc(relation.Columns, func(c *pglogrepl.RelationMessageColumn) bool {
				return c.Name == expected.Name && c.DataType == expected.Type
			})
			bound.indexes, bound.hasMoved = append(bound.indexes, index), bound.hasMoved || index != expected.tupleIndex
		}
		if slices.Contains(bound.indexes, -1) || f.isJSON && len(relation.Columns) != len(f.columns) {
			bound.indexes = nil
		}
		bindings = append(bindings, bound)
	}
	d.bindings[relation.RelationID] = bindings
}

// checkPartition finds partitions that were attached, or changed, only between two fingerprints.
// pgoutput names the root in a change, but describes the partition just before its first one.
func (d *decoder) checkPartition(rootID uint32) {
	partition := d.described
	if d.described = nil; partition == nil || partition.RelationID == rootID {
		return
	}
	expectedRootID, isMapped := d.schema.rootIDs[partition.RelationID]
	if (isMapped || len(d.bindings[rootID]) > 0) && (expectedRootID != rootID || partition.ReplicaIdentity != 'f') {
		d.current.gapCause = "table " + partition.RelationName + " had another parent or replica identity than in the catalogs"
	}
}

// addRow adds the change of one row. oldTuple or newTuple is nil if the row did not or does not exist.
func (d *decoder) addRow(relationID uint32, oldTuple, newTuple *pglogrepl.TupleData, hasFullOldTuple bool) error {
	d.checkPartition(relationID)
	if d.isRepeated {
		return nil
	}
	t := d.current
	d.metrics.decodedRows.Inc()
	for _, bound := range d.bindings[relationID] {
		before, isBeforeComplete := d.buildState(&bound, oldTuple, nil)
		after, isAfterComplete := d.buildState(&bound, newTuple, oldTuple)
		if !hasFullOldTuple || !isBeforeComplete || !isAfterComplete {
			t.gapCause = "a change to " + bound.table + " lacks a mapped column or the old row"
			return nil
		}
		if bound.hasMoved {
			if t.hasMovedColumns = d.hasMarker; !d.hasMarker {
				t.gapCause = "a change to " + bound.table + " has a mapped column's name at another index than the catalogs"
			}
			return nil
		}
		if !bytes.Equal(before.Key, after.Key) {
			if err := t.addChange(d.backend, origin.Write{Key: before.Key, IsDelete: true}); err != nil {
				return err
			}
		} else if isSameValue(&before, &after) && (t.write == nil || !bytes.Equal(t.write.Key, after.Key)) {
			continue // Other columns changed. A write through Lodestar gets a new version regardless.
		}
		if err := t.addChange(d.backend, after); err != nil {
			return err
		}
	}
	return nil
}

func isSameValue(first, second *origin.Write) bool {
	return first.GetKind() == second.GetKind() && bytes.Equal(first.Value, second.Value)
}

// buildState returns the key and value of tuple, and whether it has their columns.
// An unchanged TOAST column is only in oldTuple.
func (d *decoder) buildState(bound *binding, tuple, oldTuple *pglogrepl.TupleData) (origin.Write, bool) {
	if tuple == nil || bound.indexes == nil {
		return origin.Write{}, tuple == nil
	}
	d.texts = d.texts[:0]
	for _, index := range bound.indexes {
		current := tuple.Columns[index]
		if current.DataType == pglogrepl.TupleDataTypeToast && oldTuple != nil {
			current = oldTuple.Columns[index]
		}
		if current.DataType == pglogrepl.TupleDataTypeToast {
			return origin.Write{}, false
		}
		d.texts = append(d.texts, current.Data)
	}
	return bound.buildWrite(d.texts), true
}
