package postgres

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/semaphore"
)

// The transactions between the decoder and the store hold at most so many bytes, and the queue to the applier so many transactions.
const (
	maxQueuedTransactions = 8192
	maxQueuedBytes        = 4 * maxTransactionBytes
)

// errDiscontinuous means that the stream does not continue the origin's history.
var errDiscontinuous = errors.New("the slot does not resume at the last applied transaction, as after a restore or a recreated slot")

// decoder turns the messages of one stream into transactions.
type decoder struct {
	session      *session
	transactions chan<- *transaction
	queuedBytes  *semaphore.Weighted
	// resumed is the cursor at the start of the stream, until the stream has repeated its anchor.
	resumed  cursor
	bindings bindingTable
	// unprintable is nil unless the stream is in binary format.
	unprintable *unprintableRowError
	current     *transaction
	// isRepeated is set if the store includes current.
	isRepeated bool
	// described is the relation of the last Relation message, until the next other message.
	described *pglogrepl.RelationMessage
	// streams holds the transactions that are sent before their commits. current is one of them while isInStream is set.
	streams    map[transactionID]*transaction
	isInStream bool
	// row is reused for each row.
	row rowMessage
}

func newDecoder(s *session, resumed cursor, transactions chan<- *transaction) *decoder {
	return &decoder{
		session: s, resumed: resumed, unprintable: s.applier.unprintable, transactions: transactions, queuedBytes: semaphore.NewWeighted(maxQueuedBytes),
		bindings: bindingTable{
			relations: map[uint32]*pglogrepl.RelationMessage{}, sendsAddedDefaults: sendsAddedDefaults(s.applier.catalog.conn.ParameterStatus("server_version")),
		},
		streams: map[transactionID]*transaction{},
	}
}

// release frees the transactions that were not queued.
func (d *decoder) release() {
	d.current.release()
	for _, open := range d.streams {
		open.release()
	}
}

func (d *decoder) handleMessage(ctx context.Context, data []byte) error {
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
		d.bindings.setRelation(d.described)
	case *pglogrepl.TruncateMessageV2:
		for _, id := range message.RelationIDs {
			addOnce(&d.current.evidence.incompleteIDs, id)
		}
	case *pglogrepl.LogicalDecodingMessageV2:
		if message.Transactional && message.Prefix == d.session.token {
			return d.handleOwnMessage(strings.Fields(string(message.Content)))
		}
	case *pglogrepl.CommitMessage:
		return d.commitTransaction(ctx)
	case *pglogrepl.StreamStartMessageV2:
		d.startStreamBlock(transactionID(message.Xid))
	case *pglogrepl.StreamStopMessageV2:
		return d.stopStreamBlock()
	case *pglogrepl.StreamAbortMessageV2:
		d.abortStream(message)
	case *pglogrepl.StreamCommitMessageV2:
		return d.commitStream(ctx, message)
	}
	return err
}

// addRow adds the change in d.row to the current transaction.
func (d *decoder) addRow() error {
	t := d.current
	// A change names only the root, but follows the description of the table that holds the row.
	if d.described != nil {
		t.evidence.sources = append(t.evidence.sources, rowSource{d.described, d.row.relationID})
		d.described = nil
	}
	if d.isRepeated {
		return nil
	}
	d.session.metrics.decodedRows.Inc()
	for _, bound := range d.bindings.getBindings(d.row.relationID, d.session.views.Load()) {
		if d.unprintable != nil && d.unprintable.transactionID == t.id {
			_ = d.session.decodeFailures.recordFailure(bound.familyView, d.unprintable) // Only the status shows it.
		}
		bound.addRow(t, &d.row, d.session.backend)
	}
	if int64(t.byteCount) >= d.session.spillBytes.Load() {
		return t.spillChanges(d.session.backend)
	}
	return nil
}

// setPosition sets that of the current transaction. The stream must not pass the anchor without repeating it.
func (d *decoder) setPosition(committed position) error {
	d.current.position = committed
	d.isRepeated = d.resumed.includes(committed)
	if anchor := d.resumed.anchor; anchor != (position{}) && committed.commitLSN >= anchor.commitLSN {
		if committed != anchor {
			return errDiscontinuous
		}
		d.resumed = cursor{}
	}
	return nil
}

func (d *decoder) commitTransaction(ctx context.Context) error {
	t := d.current
	if d.isRepeated || t.markerID == 0 && t.write == nil && t.evidence.isEmpty() {
		t.release()
		d.current = nil
		return nil
	}
	if err := t.reserveBytes(ctx, d.queuedBytes); err != nil {
		return err
	}
	select {
	case d.transactions <- t:
		d.current = nil
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// handleOwnMessage takes "marker ID" or "write ID EXISTED", to which a delete adds its snapshot and hasNoEffect.
func (d *decoder) handleOwnMessage(fields []string) error {
	id, err := strconv.ParseUint(fields[1], 10, 64)
	if fields[0] == "marker" {
		d.current.markerID = id
		d.session.markers.receivedID.Store(id)
	} else if write := d.session.writer.findWrite(id); write != nil {
		write.existed.Store(fields[2] == "t")
		d.current.write = write
		if write.IsDelete {
			snapshot, err := parseSnapshot(fields[3])
			write.snapshot.Store(&snapshot)
			write.hasNoEffect.Store(fields[4] == "t")
			return err
		}
	}
	return err
}
