package rowstore

import (
	"fmt"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// supplement is what a store needs of a batch besides its records. Cache nodes never receive it.
type supplement struct {
	// rows holds, by index, the rows of which the records are plain invalidations.
	rows []origin.Row
	// removedKeys and removesAllRows precede the batch's rows.
	removedKeys    [][]byte
	removesAllRows bool
	// metadata is empty, or complete in the last batch of a replicated commit.
	metadata []metadataEntry
}

// Code implements wire.Coder.
func (s *supplement) Code(c *wire.Codec) {
	wire.Slice(c, &s.rows, func(c *wire.Codec, row *origin.Row) {
		wire.Int(c, &row.Index)
		wire.Int(c, &row.Kind)
		wire.Bytes(c, &row.Value)
	})
	wire.Slice(c, &s.removedKeys, wire.Bytes)
	wire.Bool(c, &s.removesAllRows)
	wire.Slice(c, &s.metadata, func(c *wire.Codec, entry *metadataEntry) { entry.code(c) })
}

// encode returns nil for an empty supplement.
func (s *supplement) encode() []byte {
	if len(s.rows)+len(s.removedKeys)+len(s.metadata) == 0 && !s.removesAllRows {
		return nil
	}
	size := 0
	for _, row := range s.rows {
		size += len(row.Value) + 2*indexBytes
	}
	return wire.Append(make([]byte, 0, size), s)
}

func listOmittedRows(writes []origin.Write, inlineLimit int) (rows []origin.Row) {
	for index := range writes {
		if write := &writes[index]; !write.IsInvalidation && (inlineLimit == 0 || len(write.Value) > inlineLimit) {
			rows = append(rows, origin.Row{Kind: write.GetKind(), Index: write.Index, Value: write.Value})
		}
	}
	return rows
}

// pendingRow is a row that Pebble does not have yet. A Kind of 0 removes the stored one.
type pendingRow struct {
	origin.Row
	key  []byte
	slot keyspace.Slot
}

// pendingBatch is a decoded batch. It is immutable, and its rows alias the batch.
type pendingBatch struct {
	origin.Batch
	rows           []pendingRow
	removesAllRows bool
	metadata       []metadataEntry
}

// isInOutbox is false for a batch that only removes rows, and need not be durable.
func (b *pendingBatch) isInOutbox() bool { return b.First <= b.Last }

func (b *pendingBatch) countBytes() int { return len(b.Records) + len(b.Supplement) }

// parseBatches decodes adjacent batches. The log splits a batch, so a supplement's rows may be of later ones.
func parseBatches(batches []origin.Batch) (parsed []*pendingBatch, err error) {
	var omittedRows []origin.Row
	for _, batch := range batches {
		var extra supplement
		if len(batch.Supplement) > 0 {
			if err := wire.Decode(batch.Supplement, &extra); err != nil {
				return nil, fmt.Errorf("%w: the supplement of index %d: %w", errCorrupt, batch.First, err)
			}
		}
		omittedRows = append(omittedRows, extra.rows...)
		next := &pendingBatch{Batch: batch, removesAllRows: extra.removesAllRows, metadata: extra.metadata}
		next.rows = make([]pendingRow, 0, int(batch.Last-batch.First+1)+len(extra.removedKeys))
		for _, key := range extra.removedKeys {
			next.rows = append(next.rows, pendingRow{key: key, slot: keyspace.GetSlot(key)})
		}
		if omittedRows, err = next.parseRecords(omittedRows); err != nil {
			return nil, err
		}
		parsed = append(parsed, next)
	}
	return parsed, nil
}

// parseRecords adds the rows of the records, and returns those of omittedRows that it has not used.
func (b *pendingBatch) parseRecords(omittedRows []origin.Row) (_ []origin.Row, err error) {
	var record keyspace.Record
	for rest := b.Records; len(rest) > 0; {
		if rest, err = wire.ParseRecord(rest, &record); err != nil {
			return nil, fmt.Errorf("%w: a record after index %d: %w", errCorrupt, b.First-1, err)
		}
		if record.Kind == keyspace.KindDiscarded || origin.IsNoOp(&record) {
			continue
		}
		row := origin.Row{Kind: record.Kind, Index: record.Index, Value: record.Value}
		if len(omittedRows) > 0 && omittedRows[0].Index == record.Index {
			row, omittedRows = omittedRows[0], omittedRows[1:]
		}
		row.Version = record.Version
		b.rows = append(b.rows, pendingRow{Row: row, key: record.Key, slot: record.Slot})
	}
	return omittedRows, nil
}
