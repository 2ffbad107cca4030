package changelog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// Options configures a Replica. A zero field selects the default.
type Options struct {
	// FS and Directory hold the replica's files. Both are required.
	FS        vfs.FS
	Directory string
	// DirectoryLockID identifies a lock that the process holds until its exit, so that two
	// processes with the same ID never run at once. The default matches no other process.
	DirectoryLockID uint64
	// AddressLockID, unless 0, is the same for a lock that does not depend on the directory, which may have been replaced.
	AddressLockID uint64
	// Replicas lists all replicas in order of preference for leadership. The
	// order is the same everywhere, and ReplicaIndex selects this replica.
	Replicas     []rpc.Address
	ReplicaIndex int
	// HasSpare makes the last of Replicas the spare, which votes only in place of a dead replica.
	HasSpare bool
	// Shard is that of the only log that the replica opens or joins.
	Shard keyspace.Shard
	// GetWallTime dates stored entries, so that their age survives a restart. It is required.
	GetWallTime func() time.Time
	// OnFailure runs in a turn after a failed write, or once another process has superseded this one.
	// The process should then exit. It is required.
	OnFailure func(error)

	// Retention is the age at which records are trimmed. The default is 15 minutes.
	Retention time.Duration
	// RetentionBytes is the size past which records are trimmed. The default is 8 GiB.
	RetentionBytes int64
	// TailBytes is the size of the newest entries that stay in memory. The default is 64 MiB.
	TailBytes int

	// InitialNodes, FailureGrace, MaxStale and LockedNodes are passed to placement.NewController.
	InitialNodes int
	FailureGrace time.Duration
	MaxStale     time.Duration
	LockedNodes  []string

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

func (o *Options) validateAndSetDefaults() error {
	switch {
	case o.FS == nil || o.Directory == "" || o.GetWallTime == nil || o.OnFailure == nil:
		return errors.New("FS, Directory, GetWallTime and OnFailure are required")
	case o.Retention < 0 || o.RetentionBytes < 0 || o.TailBytes < 0:
		return fmt.Errorf("options have Retention = %v, RetentionBytes = %d and TailBytes = %d, expected each >= 0", o.Retention, o.RetentionBytes, o.TailBytes)
	case o.HasSpare && o.countRegularReplicas() < config.MinReplicaCountWithSpare:
		return fmt.Errorf("a spare follows %d replicas, expected at least %d", o.countRegularReplicas(), config.MinReplicaCountWithSpare)
	case o.InitialNodes < 0 || o.FailureGrace < 0:
		return fmt.Errorf("InitialNodes = %d and FailureGrace = %v, expected each >= 0", o.InitialNodes, o.FailureGrace)
	}
	o.Retention = cmp.Or(o.Retention, 15*time.Minute)
	o.RetentionBytes = cmp.Or(o.RetentionBytes, 8<<30)
	o.TailBytes = cmp.Or(o.TailBytes, 64<<20)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.HasSpare && o.ReplicaIndex == o.countRegularReplicas() {
		return validateReplicaIndex(0, o.countRegularReplicas())
	}
	return validateReplicaIndex(o.ReplicaIndex, o.countRegularReplicas())
}

func (o *Options) countRegularReplicas() int {
	if o.HasSpare {
		return len(o.Replicas) - 1
	}
	return len(o.Replicas)
}

func (o *Options) getStorageOptions() *storage.Options {
	return &storage.Options{
		Shard: o.Shard, FS: o.FS, Directory: o.Directory, ReplicaIndex: o.ReplicaIndex, ReplicaCount: o.countRegularReplicas(), GetWallTime: o.GetWallTime,
		OnFailure: o.OnFailure, Retention: o.Retention, RetentionBytes: o.RetentionBytes, TailBytes: o.TailBytes, Logger: o.Logger,
	}
}
