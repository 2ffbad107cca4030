package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/postgres/mapping"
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
		d.streams[id] = &transaction{id: id}
	}
	d.current, d.isInStream, d.isRepeated = d.streams[id], true, false
}

// stopStreamBlock bounds the memory of all open streams together.
func (d *decoder) stopStreamBlock() error {
	t, byteCount := d.current, 0
	d.current, d.isInStream = nil, false
	for _, open := range d.streams {
		byteCount += open.byteCount
	}
	if byteCount > maxQueuedBytes && t.byteCount > 0 {
		return t.spillChanges(d.session.backend)
	}
	return nil
}

// abortStream ignores subtransactions; see findAborted.
func (d *decoder) abortStream(abort *pglogrepl.StreamAbortMessageV2) {
	if id := transactionID(abort.Xid); abort.SubXid == abort.Xid {
		d.streams[id].release()
		delete(d.streams, id)
	}
}

func (d *decoder) commitStream(ctx context.Context, commit *pglogrepl.StreamCommitMessageV2) error {
	id := transactionID(commit.Xid)
	if d.current = d.streams[id]; d.current == nil {
		return fmt.Errorf("transaction %d commits, expected a block of it first", id)
	}
	delete(d.streams, id)
	if err := d.setPosition(position{commit.CommitLSN, commit.CommitTime.UnixMicro()}); err != nil {
		return err
	}
	return d.commitTransaction(ctx)
}

// abortedSet holds the subtransactions that were rolled back.
type abortedSet map[transactionID]bool

func (s abortedSet) hasChange(change *origin.Write) bool { return s[transactionID(change.Index)] }

// findAborted returns those subtransactions of a committed stream that were rolled back.
// It asks the server, because PostgreSQL 15.18 sends no Stream Abort for a subtransaction
// that it has streamed from its own spill files.
func findAborted(ctx context.Context, conn *pgconn.PgConn, subtransactionIDs []transactionID) (abortedSet, error) {
	if len(subtransactionIDs) == 0 {
		return nil, nil
	}
	aborted := abortedSet{}
	for ids := range slices.Chunk(subtransactionIDs, maxSubtransactionsPerQuery) {
		list, err := queryText(ctx, conn, abortedQuery, mapping.FormatNumbers(ids))
		if err != nil {
			return nil, fmt.Errorf("read the status of subtransactions: %w", err)
		}
		abortedIDs, err := parseIDs(list)
		if err != nil {
			return nil, fmt.Errorf("the status of a subtransaction is unknown, expected the slot to have kept it: %w", err)
		}
		for _, id := range abortedIDs {
			aborted[id] = true
		}
	}
	return aborted, nil
}
