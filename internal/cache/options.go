package cache

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/cache/workerpool"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/traffic"
)

// Options configures a Node. A field is required unless it says otherwise.
type Options struct {
	Member         wire.Member
	PartitionCount keyspace.PartitionCount
	// Shard holds the keys that the node serves. Origins, Logs and Admissions are its servers.
	Shard   keyspace.Shard
	Origins []rpc.Address
	Logs    []rpc.Address
	// Admissions is in the same order on every node, so that all requests for
	// one key meet at one server.
	Admissions []rpc.Address

	Memory MemoryPlan
	// WorkerCount divides the partitions for bulk work, and is 1 if 0. See MemoryPlan.ComputeWorkerCount.
	WorkerCount int
	// MinParallelRecords, unless 0, replaces the least number of log records that several workers share.
	MinParallelRecords int
	// MaxStaleByFamily holds the families that allow marked-stale replies, with their greatest age.
	MaxStaleByFamily map[string]time.Duration
	// OnHeapGrowth, unless nil, reports memory that has moved from Memory.StoreBytes to Memory.HeapBytes.
	OnHeapGrowth   func(addedBytes int64)
	RequestTimeout time.Duration
	// TransferRate is the most bytes per second that the node sends as a donor.
	TransferRate int64

	FS            vfs.FS
	DataDirectory string
	// InstanceID completes the node's identity.
	InstanceID wire.InstanceID
	// DirectoryLock is the zero value unless the process has locked DataDirectory.
	DirectoryLock wire.DirectoryLock
	// SharesMemory puts the store in shared memory, for DetachMemory.
	SharesMemory bool
	// InheritedMemory, unless nil, is what DetachMemory returned in an earlier process. New adopts or closes it.
	InheritedMemory *os.File
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
	// Traffic, unless nil, records the reads of clients.
	Traffic *traffic.Recorder
	// OpenClientPort, unless nil, runs once, in a turn, before the node's first heartbeat.
	OpenClientPort func()
	// OnFatal reports an error after which the node cannot serve. It runs in a turn.
	OnFatal func(error)
}

func (o *Options) validate() error {
	for _, family := range slices.Sorted(maps.Keys(o.MaxStaleByFamily)) {
		if !config.CanServeFamilyStale(family) {
			return fmt.Errorf("stale family is %q, expected a name other than price and stock, which are never served marked-stale", family)
		}
	}
	switch {
	case len(o.Origins) == 0 || len(o.Logs) == 0 || len(o.Admissions) == 0:
		return errors.New("at least one origin, one log replica and one admission server are required")
	case o.RequestTimeout < config.MinRequestTimeout:
		return fmt.Errorf("request timeout is %v, expected at least %v", o.RequestTimeout, config.MinRequestTimeout)
	case o.WorkerCount < 1 || o.WorkerCount > workerpool.MaxWorkerCount:
		return fmt.Errorf("worker count is %d, expected 1 to %d", o.WorkerCount, workerpool.MaxWorkerCount)
	case o.TransferRate < config.MinTransferRate:
		return fmt.Errorf("transfer rate is %d bytes/s, expected at least %d", o.TransferRate, config.MinTransferRate)
	default:
		return o.PartitionCount.Validate()
	}
}
