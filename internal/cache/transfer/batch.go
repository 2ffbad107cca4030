package transfer

import (
	"fmt"
	"math"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// Batch is a packed sequence of one partition's entries, validated and hashed. That work
// needs no state of the node, so it can run outside the turns. The zero value is ready.
type Batch struct {
	// FirstHash and LastHash are the least and the greatest hash of a batch that has entries.
	FirstHash, LastHash keyspace.Hash
	// MayRepeatKeys is set, after Parse, if the number of entries does not show the density of keys.
	MayRepeatKeys bool

	data    []byte
	entries []batchEntry
}

// batchEntry has no pointer, so the garbage collector does not scan it.
type batchEntry struct {
	hash                       keyspace.Hash
	version                    keyspace.Version
	keyStart, keyEnd, valueEnd uint32
	kind                       keyspace.Kind
	frequency                  wire.Frequency
}

// Parse replaces the batch with the ranked entries of data, which it aliases.
func (b *Batch) Parse(data []byte, partition keyspace.Partition, partitionCount keyspace.PartitionCount) (err error) {
	*b = Batch{FirstHash: math.MaxUint64, data: data, entries: b.entries[:0]}
	var entry keyspace.Entry
	for len(data) > 0 {
		b.entries = append(b.entries, batchEntry{})
		parsed := &b.entries[len(b.entries)-1]
		if data, parsed.frequency, err = wire.ParseRankedEntry(data, &entry); err != nil {
			return err
		}
		if located := partitionCount.LocateKey(entry.Key); located != partition {
			return fmt.Errorf("an entry of partition %d is in the data of partition %d", located, partition)
		}
		parsed.hash, parsed.version, parsed.kind = keyspace.HashKey(entry.Key), entry.Version, entry.Kind
		parsed.valueEnd = uint32(len(b.data) - len(data))
		parsed.keyEnd = parsed.valueEnd - uint32(len(entry.Value))
		parsed.keyStart = parsed.keyEnd - uint32(len(entry.Key))
		b.FirstHash, b.LastHash = min(b.FirstHash, parsed.hash), max(b.LastHash, parsed.hash)
	}
	return nil
}

// CountEntries returns the number of entries.
func (b *Batch) CountEntries() int { return len(b.entries) }

// GetHash returns the hash of the entry at index.
func (b *Batch) GetHash(index int) keyspace.Hash { return b.entries[index].hash }

// GetEntry sets entry to the one at index.
func (b *Batch) GetEntry(index int, entry *keyspace.Entry) (keyspace.Hash, wire.Frequency) {
	parsed := &b.entries[index]
	entry.Key, entry.Value = b.data[parsed.keyStart:parsed.keyEnd:parsed.keyEnd], b.data[parsed.keyEnd:parsed.valueEnd:parsed.valueEnd]
	entry.Version, entry.Kind = parsed.version, parsed.kind
	return parsed.hash, parsed.frequency
}
