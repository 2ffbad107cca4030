package postgres

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/connector/postgres/protocol"
	"example.com/lodestar/internal/origin/cdc"
)

// transaction is a transaction that the decoder has open, or that is queued.
type transaction struct {
	*cdc.Transaction
	observations rowObservations
	isMarker     bool
}

// decoder turns the messages of one stream into transactions.
type decoder struct {
	session  *session
	sink     *cdc.Sink
	bindings bindingTable
	// unprintable is nil unless the stream is in binary format.
	unprintable *unprintableRowError
	current     *transaction
	// described is the relation of the last Relation message, until the next other message.
	described *pglogrepl.RelationMessage
	// unchecked ends with the last commit that described a table.
	unchecked *sourceChain
	// streams holds the transactions that are sent before their commits. current is one of them while isInStream is set.
	streams    map[transactionID]*transaction
	isInStream bool
	// row is reused for each row.
	row protocol.RowMessage
}

func newDecoder(s *session, sink *cdc.Sink) *decoder {
	return &decoder{
		session: s, sink: sink, unprintable: s.streams.unprintable,
		bindings: bindingTable{
			relations: map[uint32]*pglogrepl.RelationMessage{}, sendsAddedDefaults: sendsAddedDefaults(s.watcher.catalog.conn.ParameterStatus("server_version")),
		},
		streams: map[transactionID]*transaction{},
	}
}

func (d *decoder) beginTransaction(id transactionID) *transaction {
	t := &transaction{Transaction: d.sink.BeginTransaction(cdc.TransactionID(id))}
	t.Details = &t.observations
	return t
}

func (d *decoder) handleMessage(ctx context.Context, data []byte) error {
	switch pglogrepl.MessageType(data[0]) {
	case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
		if err := d.row.Parse(data, d.isInStream); err != nil {
			return err
		}
		return d.addRow()
	default:
	}
	message, err := pglogrepl.ParseV2(data, d.isInStream)
	d.described = nil
	switch message := message.(type) {
	case *pglogrepl.BeginMessage:
		d.current = d.beginTransaction(transactionID(message.Xid))
		return d.setPosition(message.FinalLSN, message.CommitTime)
	case *pglogrepl.RelationMessageV2:
		d.described = &message.RelationMessage
		d.bindings.setRelation(d.described)
	case *pglogrepl.TruncateMessageV2:
		for _, id := range message.RelationIDs {
			addOnce(&d.current.observations.incompleteIDs, id)
		}
	case *pglogrepl.LogicalDecodingMessageV2:
		if message.Transactional && message.Prefix == d.session.token {
			return d.handleOwnMessage(strings.Fields(string(message.Content)))
		}
	case *pglogrepl.CommitMessage:
		return d.commitTransaction(ctx, message.TransactionEndLSN)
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

func (d *decoder) restoreRelation(relation *pglogrepl.RelationMessage) {
	d.bindings.setRelation(relation)
}

// addRow adds the change in d.row to the current transaction.
func (d *decoder) addRow() error {
	t := d.current
	// A change names only the root, but follows the description of the table that holds the row.
	if d.described != nil {
		t.observations.sources = append(t.observations.sources, rowSource{d.described, d.row.RelationID})
		d.described = nil
	}
	if t.IsRepeated() {
		return nil
	}
	d.session.metrics.decodedRows.Inc()
	for _, bound := range d.bindings.getBindings(d.row.RelationID, d.session.core.History.LoadFamilies()) {
		if d.unprintable != nil && d.unprintable.transactionID == transactionID(t.ID) {
			_ = d.session.decodeFailures.RecordFailure(bound.published, &cdc.QueryError{Err: d.unprintable, Retention: unprintableRetention}) // Only the status shows it.
		}
		decodeRow := (*binding).decodeRow
		if bound.IsList() {
			decodeRow = (*binding).decodeListRow
		}
		removed, added := decodeRow(bound, t, &d.row, d.session.connector)
		t.AddFamily(bound.published.Name)
		t.AddChange(removed, cdc.TransactionID(d.row.SubtransactionID))
		t.AddChange(added, cdc.TransactionID(d.row.SubtransactionID))
	}
	return nil
}

// setPosition sets that of the current transaction.
func (d *decoder) setPosition(commitLSN pglogrepl.LSN, commitTime time.Time) error {
	return d.sink.SetPosition(d.current.Transaction, cdc.Position{Sequence: cdc.Sequence(commitLSN), Stamp: commitTime.UnixMicro()})
}

func (d *decoder) commitTransaction(ctx context.Context, endLSN pglogrepl.LSN) error {
	t := d.current
	t.EndSequence = cdc.Sequence(endLSN)
	if d.current = nil; !t.isMarker && !t.HasWrites() && t.observations.isEmpty() {
		d.sink.Abort(t.Transaction)
		return nil
	}
	// The sources of a repeated transaction were checked when it was applied.
	if len(t.observations.sources) > 0 && !t.IsRepeated() {
		d.unchecked = &sourceChain{t.observations.sources, d.unchecked}
	}
	if !t.observations.isEmpty() {
		t.observations.unchecked = d.unchecked
	}
	return d.sink.Commit(ctx, t.Transaction)
}

// handleOwnMessage takes "marker ID", "batch ID..." or "write ID EXISTED", to which a delete adds its snapshot and whether it has no effect.
func (d *decoder) handleOwnMessage(fields []string) error {
	t := d.current
	id, err := strconv.ParseUint(fields[1], 10, 64)
	if t.isMarker = fields[0] == "marker"; t.isMarker {
		t.SetMarker(id)
	} else if fields[0] == "batch" {
		ids := make([]uint64, len(fields)-1)
		for index := 0; index < len(ids) && err == nil; index++ {
			ids[index], err = strconv.ParseUint(fields[index+1], 10, 64)
		}
		t.BeginBatchStatement(ids)
	} else if write := t.SetWrite(id); write != nil {
		prior := cdc.PriorState{Existed: fields[2] == "t"}
		if write.IsDelete {
			var snapshot transactionSnapshot
			snapshot, err = parseSnapshot(fields[3])
			prior.Snapshot, prior.HasNoEffect = &snapshot, fields[4] == "t"
		}
		write.SetPriorState(prior)
	}
	return err
}
