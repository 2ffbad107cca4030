package cache

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/snapshot"
)

// restoreFrom loads the snapshot of each loading partition from index onwards,
// one at a time, and then starts to replay the log.
func (n *Node) restoreFrom(index int) {
	for index < len(n.partitions) && n.partitions[index].state != stateLoading {
		index++
	}
	if index == len(n.partitions) {
		n.startReplay()
		return
	}
	p := &n.partitions[index]
	var reader *snapshot.Reader
	var err error
	n.env.Go(func() { reader, err = snapshot.Open(n.options.FS, n.snapshots.directory, p.id) }, func() {
		if err == nil {
			n.loadSnapshot(p, reader)
			return
		}
		if !errors.Is(err, fs.ErrNotExist) {
			n.reportLoadError(p, err)
		}
		n.restoreFrom(index + 1)
	})
}

// loadSnapshot installs the snapshot of p as hidden entries. If the file turns
// out to be corrupt, the blocks that were verified stay, and donors supply the rest.
func (n *Node) loadSnapshot(p *partition, reader *snapshot.Reader) {
	header := reader.Header
	finish := func(err error) {
		if errors.Is(err, io.EOF) {
			p.isWarm = p.state == stateLoading && header.IsComplete
		} else if err != nil {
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
	case header.Offset.LogID != n.log.id || header.Offset.Index < n.log.trimPoint || header.Offset.Index > p.start:
		if !n.snapshots.hasMetGap {
			n.snapshots.hasMetGap = true
			n.metrics.logGaps.Inc()
			n.options.Logger.Warn("ignoring snapshots whose offset is not in the log",
				"offset", header.Offset, "trim_point", n.log.trimPoint, "head", n.makeOffset(n.log.head))
		}
		finish(nil)
		return
	}
	p.start, p.restoreThrough = header.Offset.Index, p.start
	// The set admits nothing below the floor, so install hides the entries.
	// Replay also adds to the filter every key that it predates.
	fences := fence.NewSet(n.getFloor(p)+1, p.epoch)
	if err := n.installFilter(p, reader.Filter, fences.GetHashes()); err != nil {
		finish(err)
		return
	}
	template := observation{writtenAt: p.start, asOf: p.start, validAt: clock.Never, isReplayed: true}
	var block []byte
	var loadBlock func()
	loadBlock = func() {
		var err error
		n.env.Go(func() { block, err = reader.ReadBlock(block[:0]) }, func() {
			if err == nil && p.state == stateLoading {
				if err = n.installEntries(p, block, 0, template, fences); err == nil {
					loadBlock()
					return
				}
			}
			finish(err)
		})
	}
	loadBlock()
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
}
