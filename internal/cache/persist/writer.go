package persist

import (
	"cmp"
	"time"

	"example.com/lodestar/internal/cache/workerpool"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// A snapshot is written every quarter of the log's retention, within these limits.
	minSnapshotInterval = time.Second
	maxSnapshotInterval = time.Minute
	// snapshotBlockBytes bounds the time for which one scan and its write delay reads.
	snapshotBlockBytes = 64 << 10
	// rewriteRate, in bytes per second and worker, leaves the disk to other processes, and the
	// core of a small machine to reads.
	rewriteRate = 32 << 20
	// FirstSnapshotRate replaces it after a transfer. The donors still hold that data, and
	// the nodes of a whole region may write theirs at once, to disks that they share.
	FirstSnapshotRate = 8 << 20
	// The pause after a block is at least busyPauseFactor times what the block took,
	// up to maxBusyPause. Blocks take longer on a busy processor, and so yield to reads.
	busyPauseFactor = 4
	maxBusyPause    = 50 * time.Millisecond
	// snapshotPartitionPause lets a process with one thread poll its sockets, which
	// it does only every 10 ms or so while one disk operation follows another.
	snapshotPartitionPause = 2 * time.Millisecond
)

// GetRoundInterval returns the time between rounds.
func (w *Writer) GetRoundInterval() time.Duration {
	return min(max(w.host.GetLogRetention()/4, minSnapshotInterval), maxSnapshotInterval)
}

func (w *Writer) scheduleSnapshot() {
	interval := w.GetRoundInterval()
	// The jitter keeps the nodes of one machine from writing together.
	w.env.After(interval-time.Duration(w.env.Random().Int64N(int64(interval/4))), func() {
		if w.round == roundIdle {
			w.RequestRound()
		}
		w.scheduleSnapshot()
	})
}

// RequestRound starts a round now, or after the one in progress.
func (w *Writer) RequestRound() {
	if w.round != roundIdle {
		w.setRound(roundRepeating)
		return
	}
	w.setRound(roundRunning)
	w.hasSkipped, w.firstSnapshotTime = false, 0
	w.updateChangeBufferLimit()
	// One listing spares a disk operation and a pause for each of the thousands of unfollowed partitions.
	var hasFiles map[keyspace.Partition]bool
	runOnDisk(w.env, func() (err error) {
		hasFiles, err = snapshot.ListPartitions(w.options.FS, w.options.Directory)
		return err
	}, func(err error) {
		if err != nil {
			w.finishSnapshot(err)
			return
		}
		for index := range w.partitions {
			p := &w.partitions[index]
			p.hasNoFiles = !hasFiles[p.id]
		}
		w.writeCount, w.nextIndex, w.roundErr = w.options.Workers.CountWorkers(), 0, nil
		for range w.writeCount {
			w.saveNextPartition()
		}
	})
}

func (w *Writer) finishSnapshot(err error) {
	if err != nil {
		w.options.WriteErrors.Inc()
		w.options.Logger.Error("cannot write a snapshot; the node keeps serving, and would warm from other nodes after a restart", "error", err)
	} else if !w.hasSkipped {
		w.options.Rounds.Inc()
	}
	isRepeating := w.round == roundRepeating
	w.setRound(roundIdle)
	if isRepeating {
		w.RequestRound()
	}
}

// saveNextPartition continues one of the round's concurrent writes, or ends it.
func (w *Writer) saveNextPartition() {
	if w.nextIndex < len(w.partitions) && w.roundErr == nil {
		w.nextIndex++
		w.savePartition(&w.partitions[w.nextIndex-1])
	} else if w.writeCount--; w.writeCount == 0 {
		w.finishSnapshot(w.roundErr)
	}
}

// savePartition brings the files of p up to date, and then calls saveNextPartition.
func (w *Writer) savePartition(p *partitionFiles) {
	done := func(err error) {
		if w.roundErr = cmp.Or(w.roundErr, err); err != nil {
			w.saveNextPartition()
		} else {
			w.env.After(snapshotPartitionPause, w.saveNextPartition)
		}
	}
	switch view := w.host.GetPartition(p.id); {
	case p.isWritingFiles:
		w.env.After(flow.WheelResolution, func() { w.savePartition(p) })
	case view.IsReceiving:
		// The file would be incomplete, and writing it would slow the transfer.
		w.hasSkipped = true
		w.saveNextPartition()
	case p.changes.isTransferred && w.firstSnapshotTime > w.GetRoundInterval():
		// The changes of the partitions that have files are due. The next round continues here.
		w.hasSkipped = true
		w.setRound(roundRepeating)
		w.saveNextPartition()
	case view.IsVisible && w.canAppendChanges(p):
		w.appendChanges(p, true, done)
	case p.changes.isTransferred:
		startedAt := w.env.Now()
		w.writeSnapshot(p, FirstSnapshotRate, func(err error) {
			w.firstSnapshotTime += w.env.Now().Sub(startedAt) / time.Duration(w.options.Workers.CountWorkers())
			done(err)
		})
	case view.IsVisible:
		w.writeSnapshot(p, rewriteRate, done)
	case !view.IsFollowed && !p.hasNoFiles && (!p.mayHaveUnusedFiles || w.env.Now().Sub(w.createdAt) > w.host.GetLogRetention()):
		p.mayHaveUnusedFiles = false
		runOnDisk(w.env, func() error { return snapshot.Remove(w.options.FS, w.options.Directory, p.id) }, done)
	default:
		w.saveNextPartition()
	}
}

// writeSnapshot writes the file of p, at up to rate bytes per second. Its offset is taken before the first entry,
// so replay from there covers every change during the scan (I4). So do the changes,
// which are recorded from the same instant.
func (w *Writer) writeSnapshot(p *partitionFiles, rate int, onDone func(error)) {
	view := w.host.GetPartition(p.id)
	header := snapshot.Header{
		Offset: view.CompleteThrough, Partition: p.id,
		PartitionCount: w.options.PartitionCount, IsComplete: view.IsWarm, HasFrequencies: true,
	}
	filter := w.host.EncodeFilter(p.id)
	p.changes, p.isWritingFiles = changeRecorder{}, true
	if view.IsWarm {
		w.startRecording(p, header.Offset.Index)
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
	blocks := flow.NewTokenBucket(snapshotBlockBytes*time.Second/time.Duration(rate), 1)
	var step func(error)
	// The coverage can also end while the scan waits for its worker. The next step then discards the file.
	scanBlock := workerpool.Task{
		Partition: p.id,
		Run: func() {
			block, cursor, isLast = w.options.Store.Scan(p.id, cursor, wire.TierAll, snapshotBlockBytes, block[:0])
		},
		Done: func() {
			snapshotBytes += len(block)
			startedAt := w.env.Now()
			blocks.AddTokens(startedAt, -float64(len(block))/snapshotBlockBytes)
			runOnDisk(w.env, func() error { return writer.WriteBlock(block) }, func(err error) {
				busyPause := min(busyPauseFactor*w.env.Now().Sub(startedAt), maxBusyPause)
				w.env.After(max(blocks.GetWait(w.env.Now()), busyPause), func() { step(err) })
			})
		},
	}
	step = func(err error) {
		switch {
		case writer == nil:
			done(err)
		case err != nil || w.host.GetPartition(p.id).Epoch != view.Epoch:
			w.env.Go(writer.Abort, func() { done(err) })
		case isLast:
			runOnDisk(w.env, writer.Commit, done)
		default:
			w.options.Workers.Submit(scanBlock)
		}
	}
	runOnDisk(w.env, func() (err error) {
		writer, err = snapshot.Create(w.options.FS, w.options.Directory, header, filter)
		return err
	}, step)
}
