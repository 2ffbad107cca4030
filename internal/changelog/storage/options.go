// Package storage holds one replica's Raft log, on disk and in memory, and the state
// that its committed entries produce. Its methods run in the turns of one rpc.Env.
package storage

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

// Options configures a Log. All fields are required, and mean what they do in changelog.Options.
type Options struct {
	Shard                      keyspace.Shard
	FS                         vfs.FS
	Directory                  string
	ReplicaIndex, ReplicaCount int
	GetWallTime                func() time.Time
	OnFailure                  func(error)
	Retention                  time.Duration
	RetentionBytes             int64
	TailBytes                  int
	Logger                     *slog.Logger
}
