package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// maxSubtransactionsPerQuery bounds the parameter of abortedQuery.
const maxSubtransactionsPerQuery = 1 << 16

// abortedQuery lists the transactions in $1 that were aborted.
const abortedQuery = `
SELECT string_agg(CASE WHEN status IS NULL THEN 'unknown' ELSE id::text END, ',')
FROM unnest($1::int8[]) AS id, LATERAL ` + mapping.StatusExpression + ` AS statuses(status)
WHERE status IS NULL OR status = 'aborted'`

// PostgreSQL sends a transaction that exceeds logical_decoding_work_mem as a stream of
// blocks, while it still runs. The decoder collects those, and queues it at its commit.

func (d *decoder) startStreamBlock(id transactionID) {
	if d.streams[id] == nil {
		d.streams[id] = d.beginTransaction(id)
	}
	d.current, d.isInStream = d.streams[id], true
}

func (d *decoder) stopStreamBlock() error {
	t := d.current
	d.current, d.isInStream = nil, false
	return d.sink.Suspend(t.Transaction)
}

// abortStream ignores subtransactions; see ListAborted.
func (d *decoder) abortStream(abort *pglogrepl.StreamAbortMessageV2) {
	if id := transactionID(abort.Xid); abort.SubXid == abort.Xid && d.streams[id] != nil {
		d.sink.Abort(d.streams[id].Transaction)
		delete(d.streams, id)
	}
}

func (d *decoder) commitStream(ctx context.Context, commit *pglogrepl.StreamCommitMessageV2) error {
	id := transactionID(commit.Xid)
	if d.current = d.streams[id]; d.current == nil {
		return fmt.Errorf("transaction %d commits, expected a block of it first", id)
	}
	delete(d.streams, id)
	if err := d.setPosition(commit.CommitLSN, commit.CommitTime); err != nil {
		return err
	}
	return d.commitTransaction(ctx, commit.TransactionEndLSN)
}

// ListAborted implements cdc.Stream.
// It asks the server, because PostgreSQL 15.18 sends no Stream Abort for a subtransaction
// that it has streamed from its own spill files.
func (s *stream) ListAborted(subtransactionIDs []cdc.TransactionID) (aborted []cdc.TransactionID, _ error) {
	for ids := range slices.Chunk(subtransactionIDs, maxSubtransactionsPerQuery) {
		list, err := queryText(s.session.ctx, s.watcher.catalog.conn, abortedQuery, mapping.FormatNumbers(convertIDs[transactionID](ids)))
		if err != nil {
			return nil, fmt.Errorf("read the status of subtransactions: %w", err)
		}
		abortedIDs, err := parseIDs(list)
		if err != nil {
			return nil, fmt.Errorf("the status of a subtransaction is unknown, expected the slot to have kept it: %w", err)
		}
		aborted = append(aborted, convertIDs[cdc.TransactionID](abortedIDs)...)
	}
	return aborted, nil
}

func convertIDs[To, From transactionID | cdc.TransactionID](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}
