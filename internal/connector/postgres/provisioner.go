package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

// Provisioner implements cdc.Provisioner.
type Provisioner struct{ Config *config.Postgres }

// CreateStore implements cdc.Provisioner.
func (Provisioner) CreateStore(fs vfs.FS, directory string, start keyspace.Index) error {
	return Create(fs, directory, start)
}

// ReserveVersions implements cdc.Provisioner.
func (p Provisioner) ReserveVersions(ctx context.Context, fs vfs.FS, directory string, shard keyspace.Shard) (keyspace.Index, func() error, error) {
	serverProbe, err := ProbeServers(ctx, p.Config)
	if err != nil {
		return 0, nil, fmt.Errorf("find PostgreSQL's primary: %w", err)
	}
	if err := serverProbe.LoadAnchor(fs, directory, shard); err != nil {
		return 0, nil, fmt.Errorf("read the position of the origin in %s, which must be stopped: %w", directory, err)
	}
	start, err := reserveVersions(ctx, p.Config, time.Now())
	if err != nil {
		return 0, nil, fmt.Errorf("reserve the new log's versions in PostgreSQL, which must accept commits: %w", err)
	}
	// A former primary's reservation would be lost.
	if err := serverProbe.AwaitStandbys(ctx, p.Config); err != nil {
		return 0, nil, err
	}
	return start, func() error {
		if err := SaveServerProbe(fs, directory, shard, serverProbe); err != nil {
			return fmt.Errorf("record PostgreSQL's primary in %s: %w", directory, err)
		}
		return nil
	}, nil
}
