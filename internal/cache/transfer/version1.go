package transfer

import (
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// convertToVersion1 replaces the frequencies of a scan's entries with chunk.HotBytes. It
// reorders the entries in their own memory, and returns scratch as grown.
func convertToVersion1(chunk *wire.TransferChunk, scratch []byte) []byte {
	read, unread := chunk.Entries[:0], scratch[:0]
	var entry keyspace.Entry
	for data := chunk.Entries; len(data) > 0; {
		remainder, frequency, _ := wire.ParseRankedEntry(data, &entry) // the store has encoded it
		encoded := data[:len(data)-len(remainder)]
		wire.SetFrequency(encoded, 0)
		if frequency > 0 {
			read = append(read, encoded...)
		} else {
			unread = append(unread, encoded...)
		}
		data = remainder
	}
	chunk.HotBytes = uint32(len(read))
	copy(chunk.Entries[len(read):], unread)
	return unread
}

// markRead gives a frequency to the entries in the HotBytes of a chunk of wire.Version1.
func (b *Batch) markRead(hotBytes uint32) {
	for index := 0; index < len(b.entries) && b.entries[index].valueEnd <= hotBytes; index++ {
		b.entries[index].frequency = 1
	}
}
