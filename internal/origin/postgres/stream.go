package postgres

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
)

// maxSubtransactionsPerQuery bounds the parameter of abortedQuery.
const maxSubtransactionsPerQuery = 1 << 16

// abortedQuery lists the transactions in $1 that were aborted. It widens their IDs to the nearest 64-bit ones.
const abortedQuery = `
SELECT string_agg(CASE WHEN status IS NULL THEN 'unknown' ELSE id::text END, ' ')
FROM unnest($1::int8[]) AS id, CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) AS base,
	pg_xact_status((base + ((id - base + 2147483648) & 4294967295) - 2147483648)::text::xid8) AS status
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
		return t.spillChanges(d.backend)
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

func (d *decoder) commitStream(commit *pglogrepl.StreamCommitMessageV2) error {
	id := transactionID(commit.Xid)
	if d.current = d.streams[id]; d.current == nil {
		return fmt.Errorf("transaction %d commits, expected a block of it first", id)
	}
	delete(d.streams, id)
	if err := d.setPosition(position{commit.CommitLSN, commit.CommitTime.UnixMicro()}); err != nil {
		return err
	}
	return d.commitTransaction()
}

// findAborted returns those subtransactions of a committed stream that were rolled back.
// It asks the server, because PostgreSQL 15.18 sends no Stream Abort for a subtransaction
// that it has streamed from its own spill files.
func (s *session) findAborted(subtransactionIDs []transactionID) (map[transactionID]bool, error) {
	if len(subtransactionIDs) == 0 {
		return nil, nil
	}
	aborted := map[transactionID]bool{}
	for ids := range slices.Chunk(subtransactionIDs, maxSubtransactionsPerQuery) {
		list, err := queryText(s.ctx, s.catalogCheck.conn, abortedQuery, formatIDs(ids))
		if err != nil {
			return nil, fmt.Errorf("read the status of subtransactions: %w", err)
		}
		for field := range strings.FieldsSeq(list) {
			id, err := strconv.ParseUint(field, 10, 32)
			if err != nil {
				return nil, fmt.Errorf("the status of a subtransaction is %s, expected the slot to have kept it", field)
			}
			aborted[transactionID(id)] = true
		}
	}
	return aborted, nil
}
