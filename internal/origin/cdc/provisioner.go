package cdc

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

// Provisioner is the part of a connector that the operator's commands use while the origin is stopped.
type Provisioner interface {
	// CreateStore creates the origin's data directory, without contacting the database. Versions start above start.
	CreateStore(fs vfs.FS, directory string, start keyspace.Index) error
	// ReserveVersions returns an index above every version that an earlier log of the database has assigned. It changes nothing in
	// directory, which may be lost or an old copy. The caller renumbers or creates that, which drops the State, and then calls finish.
	ReserveVersions(ctx context.Context, fs vfs.FS, directory string, shard keyspace.Shard) (start keyspace.Index, finish func() error, _ error)
}
