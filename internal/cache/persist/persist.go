// Package persist keeps a cache node's partitions on its disk, and loads them after its
// start. A file holds only covered entries, and the offset from which the log must be
// replayed over them (I4). Any file may be lost or corrupt (I8).
package persist

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/cache/workerpool"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// Options configures a Writer and Load.
type Options struct {
	FS             vfs.FS
	Directory      string
	Store          *store.Store
	Workers        *workerpool.Pool
	PartitionCount keyspace.PartitionCount
	// MaxChangeBytes bounds the unwritten changes of all partitions.
	MaxChangeBytes                  int
	Logger                          *slog.Logger
	Rounds, WriteErrors, LoadErrors prometheus.Counter
}

// Partition is the node's view of a partition at one instant.
type Partition struct {
	IsFollowed, IsVisible, IsWarm bool
	// IsReceiving is true while the chunks of its transfer arrive.
	IsReceiving bool
	// Epoch changes whenever coverage ends.
	Epoch uint64
	// CompleteThrough is the offset through which every record has been applied.
	CompleteThrough keyspace.Offset
}

// Host is what a Writer needs of its node.
type Host interface {
	GetPartition(id keyspace.Partition) Partition
	CountFollowedPartitions() int
	// EncodeFilter returns the partition's existence filter, or nil.
	EncodeFilter(id keyspace.Partition) []byte
	GetLogRetention() time.Duration
}

type roundState uint8

const (
	roundIdle roundState = iota
	roundRunning
	// roundRepeating is roundRunning with another round to follow at once.
	roundRepeating
)

// Writer writes in rounds, one partition per worker at a time. A round brings the files of each visible partition up to
// date, and removes those of unfollowed ones, unless they may still be loaded. Its methods run in turns.
type Writer struct {
	env        rpc.Env
	host       Host
	options    Options
	partitions []partitionFiles

	createdAt clock.Instant
	isStarted bool
	// loadCount partitions are being loaded, or are about to be.
	loadCount int

	round roundState
	// The round in progress writes writeCount partitions at once. It continues at nextIndex unless it has met roundErr.
	writeCount, nextIndex int
	roundErr              error
	// hasSkipped and firstSnapshotTime, the time that a worker has spent on first snapshots, describe that round too.
	hasSkipped        bool
	firstSnapshotTime time.Duration
	// maxChangeBufferBytes bounds the unwritten changes of one partition.
	maxChangeBufferBytes int
}

// partitionFiles is the state of one partition's snapshot and change file.
type partitionFiles struct {
	id      keyspace.Partition
	changes changeRecorder
	// isWritingFiles is set during a rewrite of the snapshot or an append to its changes.
	isWritingFiles bool
	// hasNoFiles is set if the current round found no file of the partition.
	hasNoFiles bool
	// mayHaveUnusedFiles is set until the files from before the node's start are loaded, removed or found missing.
	mayHaveUnusedFiles bool
}

// NewWriter returns a writer that has no periodic rounds until Start.
func NewWriter(env rpc.Env, host Host, options Options) *Writer {
	w := &Writer{env: env, host: host, options: options, createdAt: env.Now(), partitions: make([]partitionFiles, options.PartitionCount)}
	for index := range w.partitions {
		w.partitions[index] = partitionFiles{id: keyspace.Partition(index), mayHaveUnusedFiles: true}
	}
	return w
}

// Start begins the periodic rounds, and the appends between them, unless they have begun.
func (w *Writer) Start() {
	if !w.isStarted {
		w.isStarted = true
		w.scheduleSnapshot()
		w.flushChanges(0)
	}
}

// MayHaveUnusedFiles reports whether a partition that the node gains needs a Load. An installed
// export also holds partitions that a new node gets only in later maps.
func (w *Writer) MayHaveUnusedFiles(id keyspace.Partition) bool {
	return w.partitions[id].mayHaveUnusedFiles
}

// IsWriting reports whether a round is in progress.
func (w *Writer) IsWriting() bool { return w.round != roundIdle }

// EndCoverage makes the next round rewrite the partition's snapshot, which its changes could not keep current.
func (w *Writer) EndCoverage(id keyspace.Partition) { w.partitions[id].changes = changeRecorder{} }

// RecordTransfer notes that a transfer has completed the partition.
func (w *Writer) RecordTransfer(id keyspace.Partition) { w.partitions[id].changes.isTransferred = true }

func (w *Writer) setRound(next roundState) {
	if (w.round == roundIdle) != (next == roundRunning) {
		panic(fmt.Sprintf("snapshot round changes from state %d to %d", w.round, next))
	}
	w.round = next
}

// runOnDisk runs work outside the turns, and passes its result to done in a turn.
func runOnDisk(env rpc.Env, work func() error, done func(error)) {
	var err error
	env.Go(func() { err = work() }, func() { done(err) })
}
