package cache

import (
	"time"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	changeFlushInterval = time.Second
	// A snapshot is rewritten once its changes pass minChangeBytes and 1/changeShareDivisor of its size.
	changeShareDivisor = 4
	minChangeBytes     = 4 << 10
	// Evictions are not recorded, so it is also rewritten once they pass this share of the entries.
	evictionShareDivisor = 32
)

// changeRecorder keeps a partition's snapshot current without rewriting it: it
// records every install since the snapshot's offset, for the change file. The
// zero value records nothing, and the next round then rewrites the snapshot.
// See journal/snapshot-changes.md.
type changeRecorder struct {
	isRecording bool
	buffer      []byte
	// file is the end of the change file, whose last frame has this through.
	file         snapshot.ChangeFile
	through      keyspace.Index
	isDurable    bool
	maxFileBytes int64
	// evictionCount is the store's count when recording began.
	evictionCount int64
	// isTransferred is set from the end of a transfer until the first snapshot starts.
	isTransferred bool
}

func (n *Node) startRecording(p *partition, through keyspace.Index) {
	p.changes = changeRecorder{isRecording: true, through: through, isDurable: true, evictionCount: n.store.GetStats().EvictionCount}
}

// setFile names the change file of a snapshot with snapshotBytes of entries.
func (c *changeRecorder) setFile(file snapshot.ChangeFile, snapshotBytes int) {
	c.file, c.maxFileBytes = file, int64(snapshotBytes/changeShareDivisor+minChangeBytes)
}

// recordChange records one install. A version that was not stored becomes an
// invalidation, because the snapshot may hold an older one that was since evicted.
func (n *Node) recordChange(p *partition, entry keyspace.Entry, isStored bool) {
	c := &p.changes
	if !isStored {
		entry.Kind, entry.Value = keyspace.KindInvalidated, nil
	}
	if c.buffer = wire.AppendEntry(c.buffer, &entry); len(c.buffer) > n.snapshots.maxChangeBufferBytes {
		*c = changeRecorder{}
	}
}

// updateChangeBufferLimit divides the memory for changes among the followed partitions.
func (n *Node) updateChangeBufferLimit() {
	followedCount := max(len(n.partitions)-n.countPartitions(stateUnfollowed), 1)
	n.snapshots.maxChangeBufferBytes = min(n.options.Memory.PeerBytes/followedCount, snapshot.MaxChangeBytes)
}

// canAppendChanges reports whether the snapshot of p needs no rewrite.
func (n *Node) canAppendChanges(p *partition) bool {
	stats := n.store.GetStats()
	return p.changes.isRecording && stats.EvictionCount-p.changes.evictionCount <= stats.EntryCount/evictionShareDivisor
}

// flushChanges appends the buffers that are half full, one at a time from index
// onwards, and then schedules its next pass.
func (n *Node) flushChanges(index int) {
	for ; index < len(n.partitions); index++ {
		if p := &n.partitions[index]; len(p.changes.buffer) > n.snapshots.maxChangeBufferBytes/2 && p.state == stateVisible && !p.isWritingFiles {
			// After an error, the next round rewrites the snapshot and reports its own.
			n.appendChanges(p, false, func(error) { n.flushChanges(index + 1) })
			return
		}
	}
	n.env.After(changeFlushInterval, func() {
		n.updateChangeBufferLimit()
		n.flushChanges(0)
	})
}

// appendChanges moves the buffer of p, which is visible and recording, to its change file.
func (n *Node) appendChanges(p *partition, isDurable bool, done func(error)) {
	c := &p.changes
	change := snapshot.Change{Entries: c.buffer, Through: n.getCompleteThrough(p)}
	if len(change.Entries) == 0 && change.Through == c.through && c.isDurable {
		done(nil)
		return
	}
	file := c.file
	c.buffer, c.through, c.isDurable, p.isWritingFiles = nil, change.Through, isDurable, true
	n.runOnDisk(func() error { return file.Append(change, isDurable) }, func(err error) {
		// Recording may have stopped meanwhile, but it restarts only with a rewrite.
		if c.file, p.isWritingFiles = file, false; err != nil || file.GetBytes() > c.maxFileBytes {
			*c = changeRecorder{}
		}
		done(err)
	})
}
