package cache

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
)

// restoreFrom loads the snapshot of each loading partition from index onwards,
// one at a time, and then starts to replay the log.
func (n *Node) restoreFrom(index int) {
	if index == 0 {
		n.updateChangeBufferLimit()
	}
	for index < len(n.partitions) && n.partitions[index].state != stateLoading {
		index++
	}
	if index == len(n.partitions) {
		n.startReplay()
		return
	}
	p := &n.partitions[index]
	var reader *snapshot.Reader
	var through keyspace.Index
	n.runOnDisk(func() (err error) {
		if reader, err = snapshot.Open(n.options.FS, n.snapshots.directory, p.id); err == nil {
			through = reader.Changes.FindThrough(reader.Header.Offset.Index)
		}
		return err
	}, func(err error) {
		if err == nil {
			n.loadSnapshot(p, reader, through)
			return
		}
		if !errors.Is(err, fs.ErrNotExist) {
			n.reportLoadError(p, err)
		}
		n.restoreFrom(index + 1)
	})
}

// loadSnapshot installs the snapshot of p, and its changes up to through, as hidden
// entries. If the file turns out to be corrupt, the blocks that were verified stay,
// and donors supply the rest.
func (n *Node) loadSnapshot(p *partition, reader *snapshot.Reader, through keyspace.Index) {
	header := reader.Header
	finish := func(err error) {
		if err != nil {
			n.reportLoadError(p, err)
		}
		n.env.Go(func() { _ = reader.Close() }, func() { n.restoreFrom(int(p.id) + 1) })
	}
	switch {
	case p.state != stateLoading:
		finish(nil)
		return
	case header.PartitionCount != n.options.PartitionCount:
		finish(fmt.Errorf("snapshot has partition count %d, expected %d", header.PartitionCount, n.options.PartitionCount))
		return
	case header.Offset.LogID != n.log.id || through < n.log.trimPoint || through > p.start:
		if !n.snapshots.hasMetGap {
			n.snapshots.hasMetGap = true
			n.metrics.logGaps.Inc()
			n.options.Logger.Warn("ignoring snapshots whose offset is not in the log",
				"offset", keyspace.Offset{LogID: header.Offset.LogID, Index: through}, "trim_point", n.log.trimPoint, "head", n.makeOffset(n.log.head))
		}
		finish(nil)
		return
	}
	p.start, p.restoreThrough = header.Offset.Index, p.start
	// The set admits nothing below the floor, so install hides the entries.
	// Replay also adds to the filter every key that it predates.
	fences := fence.NewSet(n.getFloor(p)+1, p.epoch)
	if err := n.filters.InstallPart(p.id, reader.Filter, fences.GetHashes()); err != nil {
		finish(err)
		return
	}
	load := &snapshotLoad{node: n, partition: p, reader: reader, fences: fences, finish: finish}
	load.loadBlock()
}

// snapshotLoad is the progress of one partition's files into the store.
type snapshotLoad struct {
	node      *Node
	partition *partition
	reader    *snapshot.Reader
	fences    *fence.Set
	finish    func(error)

	buffer        []byte
	snapshotBytes int
	// blockErr is what ended the blocks: io.EOF if all were installed.
	blockErr error
}

// installEntries installs entries that are current through the partition's start.
func (l *snapshotLoad) installEntries(entries []byte) error {
	p := l.partition
	template := observation{writtenAt: p.start, asOf: p.start, validAt: clock.Never, isReplayed: true}
	return l.node.installEntries(p, entries, 0, template, l.fences)
}

func (l *snapshotLoad) loadBlock() {
	l.node.runOnDisk(func() (err error) {
		l.buffer, err = l.reader.ReadBlock(l.buffer)
		return err
	}, func(err error) {
		if l.partition.state != stateLoading {
			l.finish(nil)
			return
		}
		if err == nil {
			err = l.installEntries(l.buffer)
		}
		if l.snapshotBytes, l.blockErr = l.snapshotBytes+len(l.buffer), err; err == nil {
			l.loadBlock()
		} else {
			l.buffer = make([]byte, 64<<10)
			l.loadChange()
		}
	})
}

func (l *snapshotLoad) loadChange() {
	p := l.partition
	var change snapshot.Change
	var isValid bool
	l.node.env.Go(func() { change, isValid = l.reader.Changes.Read(l.buffer) }, func() {
		switch {
		case p.state != stateLoading:
			l.finish(nil)
		case isValid:
			if err := l.installEntries(change.Entries); err != nil {
				l.finish(err)
				return
			}
			p.start = change.Through
			l.loadChange()
		case !errors.Is(l.blockErr, io.EOF):
			l.finish(l.blockErr)
		default:
			if p.isWarm = l.reader.Header.IsComplete; p.isWarm {
				p.refill = refill{}
				l.node.startRecording(p, p.start)
				p.changes.setFile(l.reader.Changes, l.snapshotBytes)
			}
			l.finish(nil)
		}
	})
}

func (n *Node) reportLoadError(p *partition, err error) {
	n.metrics.snapshotLoadErrors.Inc()
	n.options.Logger.Error("cannot load a snapshot; the partition warms from other nodes", "partition", p.id, "error", err)
}

// startReplay subscribes the loaded partitions from their snapshots' offsets.
func (n *Node) startReplay() {
	// Partitions that were gained during the load keep their position.
	for index := range n.partitions {
		if p := &n.partitions[index]; p.isSubscribed() {
			p.start = n.getApplied(p)
		}
	}
	n.log.through = 0
	for index := range n.partitions {
		if p := &n.partitions[index]; p.state == stateLoading {
			p.state, p.restoreThrough, p.hiddenUntil = stateReplaying, p.floor, p.floor
		}
	}
	n.subscribe()
	n.updateReadiness()
	n.scheduleSnapshot()
	n.flushChanges(0)
}
