package cdc

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/rowstore"
)

// ErrClaimed marks a change stream that an earlier log of this fleet, or another fleet, has used.
var ErrClaimed = errors.New("a fleet has used this database")

// Provisioner is the part of a connector that the operator's commands use while the origin is stopped.
type Provisioner interface {
	// CreateStore creates the origin's data directory, without contacting the database. Versions start above start.
	CreateStore(fs vfs.FS, directory string, start keyspace.Index) error
	// CheckUnclaimed returns an error that wraps ErrClaimed unless a new fleet may use the change stream. It changes nothing.
	CheckUnclaimed(ctx context.Context) error
	// DescribeConfigConflict returns how the config file differs from the replicated settings in store, or "" if it does not.
	DescribeConfigConflict(store *rowstore.Store) (string, error)
	// ReserveVersions returns an index above every version that an earlier log of the database has assigned. It changes nothing in
	// directory, which may be lost or an old copy. The caller renumbers or creates that, which drops the State, and then calls finish.
	// It refuses a change stream that directory does not own, unless isAdopting states that directory replaces the owner's.
	ReserveVersions(ctx context.Context, fs vfs.FS, directory string, shard keyspace.Shard, isAdopting bool) (start keyspace.Index, finish func() error, _ error)
}
