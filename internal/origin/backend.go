package origin

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// maxBatchBytes is the size past which a Batch takes no further record.
const maxBatchBytes = 1 << 20

// typicalRecordOverhead is what encoding adds to most keys and values.
const typicalRecordOverhead = 20

// OutboxStore holds the records that are not known to be sequenced. Its methods may block.
type OutboxStore interface {
	// LoadOutbox is called at the start of each run, and overlaps no other call.
	LoadOutbox() (Outbox, error)
	// EnableWrites is called once the log has shown that the store is current. It precedes
	// every change but that of the settings, and overlaps no other call. A repeated call does nothing.
	EnableWrites() error
	// TrimOutbox applies to the rows, and then discards, the batches that end at or before a sequenced index.
	// The trim need not be durable. Calls never overlap.
	TrimOutbox(through keyspace.Index) error
}

// Backend is an authoritative store that only this server writes. Its methods may
// block, and they run concurrently, except that calls of Commit never overlap.
type Backend interface {
	OutboxStore
	// Commit applies writes in order, together with their outbox records, as one
	// durable transaction. It sets the result fields of each write and returns
	// the new records, of which there is at least one. After an error the outcome is unknown.
	Commit(writes []Write) ([]Batch, error)
	// CommitNoOp is a Commit of one record from BuildNoOpBatch.
	CommitNoOp() ([]Batch, error)
	// ReadRow returns a row that includes every Commit that has returned. It may
	// include the Commit in progress.
	ReadRow(key []byte) (Row, error)
}

// Auditor observes every read, and may reject it. It is called in turns.
type Auditor interface {
	// RecordRead counts one read and reports whether it may proceed. A read whose
	// session does not hold its share never may.
	RecordRead(now clock.Instant, isShareHeld bool) bool
	// SetBudget sets the limit of every sliding second that ends at or after now.
	SetBudget(now clock.Instant, budget int)
}

// Write is one set or delete.
type Write struct {
	Key, Value []byte
	IsDelete   bool
	// IsInvalidation means that an external database holds a value that was not
	// decoded, or that is above keyspace.MaxValueBytes. Value is then empty.
	IsInvalidation bool
	// Deadline, unless 0, is the time from which an ExternalBackend must not start the write.
	Deadline clock.Instant
	// ReturnsState asks an ExternalBackend for the Outcome's RewrittenValue.
	ReturnsState bool
	// Condition may be nil.
	Condition *keyspace.Condition

	// Backend.Commit sets the remaining fields.
	Version keyspace.Version
	Index   keyspace.Index
	// Existed reports, for a delete, whether the key had a value.
	Existed bool
	// IsUnmet is set if the key did not meet Condition. Version and Index are then the key's.
	IsUnmet bool
	// IsPostponed is set by ExternalBackend.ApplyWrites.
	IsPostponed bool
}

// GetKind returns what the write says about its key.
func (w *Write) GetKind() keyspace.Kind {
	switch {
	case w.IsDelete:
		return keyspace.KindAbsent
	case w.IsInvalidation:
		return keyspace.KindInvalidated
	default:
		return keyspace.KindValue
	}
}

// Row is the latest version of a key. KindInvalidated stands for the value of a write with IsInvalidation.
type Row struct {
	Kind    keyspace.Kind
	Version keyspace.Version
	Value   []byte
	// Index is that of the version's record, or 0 if the key was never written.
	Index keyspace.Index
}

// Outbox holds the records that are committed and not known to be sequenced.
type Outbox struct {
	// TrimPoint is sequenced, in the log that the backend is bound to.
	TrimPoint keyspace.Offset
	// Batches hold every committed record after TrimPoint, in order.
	Batches []Batch
}

// Batch holds the records from First through Last, which are published together.
type Batch struct {
	First, Last keyspace.Index
	// Records is a sequence that wire.AppendRecord built.
	Records []byte
	// Supplement holds what a store needs besides the records. It is published only if Commit is not zero.
	Supplement []byte
	Commit     wire.CommitRange
}

// maxPublishedBytes is the size from which a Batch is published in parts. Only the discard of a family with a long name reaches it.
const maxPublishedBytes = wire.MaxFrameBytes / 2

// splitRecords returns b as batches that each fit in a frame.
func (b Batch) splitRecords() (parts []Batch) {
	var record keyspace.Record
	for rest := b.Records; len(b.Records) > maxPublishedBytes && len(rest) > 0; {
		rest, _ = wire.ParseRecord(rest, &record) // The log rejects a malformed remainder.
		if size := len(b.Records) - len(rest); size >= maxBatchBytes && len(rest) > 0 {
			parts = append(parts, Batch{First: b.First, Last: record.Index, Records: b.Records[:size], Supplement: b.Supplement, Commit: b.Commit})
			b.First, b.Records, b.Supplement = record.Index+1, rest, nil
		}
	}
	return append(parts, b)
}

// BuildBatches returns the records of writes, whose indexes are contiguous. A
// value above inlineLimit bytes becomes a plain invalidation. With an inlineLimit
// of 0 every write does, deletes included.
func BuildBatches(writes []Write, inlineLimit int) []Batch {
	var batches []Batch
	remainingBytes, omittedBytes := 0, 0
	for index := range writes {
		remainingBytes += len(writes[index].Key) + min(len(writes[index].Value), inlineLimit) + typicalRecordOverhead
	}
	for index := range writes {
		write := &writes[index]
		record := keyspace.Record{Index: write.Index, Slot: keyspace.GetSlot(write.Key)}
		record.Key, record.Version = write.Key, write.Version
		if record.Kind = write.GetKind(); inlineLimit == 0 || len(write.Value) > inlineLimit {
			record.Kind = keyspace.KindInvalidated
		} else if !write.IsDelete {
			record.Value = write.Value
		}
		if len(batches) == 0 || len(batches[len(batches)-1].Records)+omittedBytes >= maxBatchBytes {
			omittedBytes = 0
			size := min(max(remainingBytes, 0), maxBatchBytes+maxBatchBytes/8)
			batches, remainingBytes = append(batches, Batch{First: write.Index, Records: make([]byte, 0, size)}), remainingBytes-maxBatchBytes
		}
		batch := &batches[len(batches)-1]
		omittedBytes += len(write.Value) - len(record.Value) // They count towards the batch's supplement.
		batch.Last, batch.Records = write.Index, wire.AppendRecord(batch.Records, &record)
	}
	return batches
}

// BuildNoOpBatch returns a record that only advances the log: it invalidates the empty key below version 0.
func BuildNoOpBatch(index keyspace.Index) Batch {
	record := keyspace.Record{Entry: keyspace.Entry{Kind: keyspace.KindInvalidated}, Index: index, Slot: keyspace.GetSlot([]byte{})}
	return Batch{First: index, Last: index, Records: wire.AppendRecord(nil, &record)}
}

// IsNoOp reports whether record is from BuildNoOpBatch.
func IsNoOp(record *keyspace.Record) bool { return record.Version == 0 && len(record.Key) == 0 }

// BuildDiscardBatch returns a KindDiscarded record for each slot, so that every
// partition gets one whatever the partition count. family is empty for all families. Entries below version are discarded.
func BuildDiscardBatch(first keyspace.Index, family string, version keyspace.Version) Batch {
	batch := Batch{First: first, Last: first + keyspace.SlotCount - 1}
	for slot := range keyspace.Slot(keyspace.SlotCount) {
		record := keyspace.Record{Entry: keyspace.Entry{Kind: keyspace.KindDiscarded, Key: []byte(family), Version: version}, Index: first + keyspace.Index(slot), Slot: slot}
		batch.Records = wire.AppendRecord(batch.Records, &record)
	}
	return batch
}
