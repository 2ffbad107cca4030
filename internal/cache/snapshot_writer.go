package cache

import (
	"time"

	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
)

const (
	// A snapshot is written every quarter of the log's retention, within these limits.
	minSnapshotInterval = time.Second
	maxSnapshotInterval = time.Minute
	// snapshotBlockBytes bounds the time for which one scan and its write delay reads.
	snapshotBlockBytes = 64 << 10
	// snapshotRate, in bytes per second, leaves the disk to other processes, and the
	// core of a small machine to reads.
	snapshotRate = 32 << 20
	// firstSnapshotRate applies after a transfer. The donors still hold that data, and
	// the nodes of a whole region may write theirs at once, to disks that they share.
	firstSnapshotRate = 8 << 20
	// The pause after a block is at least busyPauseFactor times what the block took,
	// up to maxBusyPause. Blocks take longer on a busy processor, and so yield to reads.
	busyPauseFactor = 4
	maxBusyPause    = 50 * time.Millisecond
	// snapshotPartitionPause lets a process with one thread poll its sockets, which
	// it does only every 10 ms or so while one disk operation follows another.
	snapshotPartitionPause = 2 * time.Millisecond
)

// snapshots is the state of the node's disk. A round brings the files of each
// visible partition up to date, and removes those of unfollowed ones.
type snapshots struct {
	directory   string
	hasMetGap   bool
	isWriting   bool
	isRequested bool
	// hasSkipped and firstSnapshotTime, the time spent on first snapshots, describe the round in progress.
	hasSkipped        bool
	firstSnapshotTime time.Duration
	// maxChangeBufferBytes bounds the unwritten changes of one partition.
	maxChangeBufferBytes int
}

func (n *Node) getSnapshotInterval() time.Duration {
	return min(max(n.log.retention/4, minSnapshotInterval), maxSnapshotInterval)
}

func (n *Node) scheduleSnapshot() {
	interval := n.getSnapshotInterval()
	// The jitter keeps the nodes of one machine from writing together.
	n.env.After(interval-time.Duration(n.env.Random().Int64N(int64(interval/4))), func() {
		if !n.snapshots.isWriting {
			n.requestSnapshot()
		}
		n.scheduleSnapshot()
	})
}

// requestSnapshot starts a round now, or after the one in progress.
func (n *Node) requestSnapshot() {
	if n.snapshots.isWriting {
		n.snapshots.isRequested = true
		return
	}
	n.snapshots.isWriting, n.snapshots.isRequested = true, false
	n.snapshots.hasSkipped, n.snapshots.firstSnapshotTime = false, 0
	n.updateChangeBufferLimit()
	// One listing spares a disk operation and a pause for each of the thousands of unfollowed partitions.
	var hasFiles map[keyspace.Partition]bool
	n.runOnDisk(func() (err error) {
		hasFiles, err = snapshot.ListPartitions(n.options.FS, n.snapshots.directory)
		return err
	}, func(err error) {
		if err != nil {
			n.finishSnapshot(err)
			return
		}
		for index := range n.partitions {
			p := &n.partitions[index]
			p.hasNoFiles = !hasFiles[p.id]
		}
		n.snapshotFrom(0)
	})
}

func (n *Node) finishSnapshot(err error) {
	if err != nil {
		n.metrics.snapshotWriteErrors.Inc()
		n.options.Logger.Error("cannot write a snapshot; the node keeps serving, and would warm from other nodes after a restart", "error", err)
	} else if !n.snapshots.hasSkipped {
		n.metrics.snapshotRounds.Inc()
	}
	n.snapshots.isWriting = false
	if n.snapshots.isRequested {
		n.requestSnapshot()
	}
}

// snapshotFrom continues the round with the partition at index.
func (n *Node) snapshotFrom(index int) {
	if index == len(n.partitions) {
		n.finishSnapshot(nil)
		return
	}
	p := &n.partitions[index]
	done := func(err error) {
		if err != nil {
			n.finishSnapshot(err)
		} else {
			n.env.After(snapshotPartitionPause, func() { n.snapshotFrom(index + 1) })
		}
	}
	switch {
	case p.isWritingFiles:
		n.env.After(tickInterval, func() { n.snapshotFrom(index) })
	case n.isWarming(p) && n.pacing.Receive.GetActiveRate() > 0:
		// The file would be incomplete, and writing it would slow the transfer.
		n.snapshots.hasSkipped = true
		n.snapshotFrom(index + 1)
	case p.changes.isTransferred && n.snapshots.firstSnapshotTime > n.getSnapshotInterval():
		// The changes of the partitions that have files are due. The next round continues here.
		n.snapshots.hasSkipped, n.snapshots.isRequested = true, true
		n.snapshotFrom(index + 1)
	case p.state == stateVisible && n.canAppendChanges(p):
		n.appendChanges(p, true, done)
	case p.changes.isTransferred:
		startedAt := n.env.Now()
		n.writeSnapshot(p, firstSnapshotRate, func(err error) {
			n.snapshots.firstSnapshotTime += n.env.Now().Sub(startedAt)
			done(err)
		})
	case p.state == stateVisible:
		n.writeSnapshot(p, snapshotRate, done)
	case p.state == stateUnfollowed && !p.hasNoFiles:
		n.runOnDisk(func() error { return snapshot.Remove(n.options.FS, n.snapshots.directory, p.id) }, done)
	default:
		n.snapshotFrom(index + 1)
	}
}

// writeSnapshot writes the file of p, at up to rate bytes per second. Its offset is taken before the first entry,
// so replay from there covers every change during the scan (I4). So do the changes,
// which are recorded from the same instant.
func (n *Node) writeSnapshot(p *partition, rate int, onDone func(error)) {
	header := snapshot.Header{
		Offset: n.makeOffset(n.getCompleteThrough(p)), Partition: p.id,
		PartitionCount: n.options.PartitionCount, IsComplete: p.isWarm,
	}
	epoch, filter := p.epoch, n.filters.EncodeFilter(p.id)
	p.changes, p.isWritingFiles = changeRecorder{}, true
	if p.isWarm {
		n.startRecording(p, header.Offset.Index)
	}
	var writer *snapshot.Writer
	var snapshotBytes int
	done := func(err error) {
		if p.isWritingFiles = false; err != nil {
			p.changes = changeRecorder{}
		} else {
			p.changes.setFile(writer.Changes, snapshotBytes)
		}
		onDone(err)
	}
	var block []byte
	var cursor keyspace.Hash
	var isLast bool
	// busyUntil is when the blocks so far have been paid for at rate.
	var busyUntil clock.Instant
	var step func(error)
	step = func(err error) {
		switch {
		case writer == nil:
			done(err)
		case err != nil || p.epoch != epoch:
			n.env.Go(writer.Abort, func() { done(err) })
		case isLast:
			n.runOnDisk(writer.Commit, done)
		default:
			block, cursor, isLast = n.store.Scan(p.id, cursor, false, snapshotBlockBytes, block[:0])
			snapshotBytes += len(block)
			startedAt := n.env.Now()
			busyUntil = max(busyUntil, startedAt.Add(-transfer.MaxRateCredit)).Add(time.Duration(len(block)) * time.Second / time.Duration(rate))
			n.runOnDisk(func() error { return writer.WriteBlock(block) }, func(err error) {
				busyPause := min(busyPauseFactor*n.env.Now().Sub(startedAt), maxBusyPause)
				n.env.After(max(busyUntil.Sub(n.env.Now()), busyPause), func() { step(err) })
			})
		}
	}
	n.runOnDisk(func() (err error) {
		writer, err = snapshot.Create(n.options.FS, n.snapshots.directory, header, filter)
		return err
	}, step)
}

// runOnDisk runs work outside the turns, and passes its result to done in a turn.
func (n *Node) runOnDisk(work func() error, done func(error)) {
	var err error
	n.env.Go(func() { err = work() }, func() { done(err) })
}
