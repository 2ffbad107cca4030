package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
)

// Provisioner implements cdc.Provisioner.
type Provisioner struct{ Config *config.Postgres }

// CreateStore implements cdc.Provisioner.
func (Provisioner) CreateStore(fs vfs.FS, directory string, start keyspace.Index) error {
	return Create(fs, directory, start)
}

// CheckUnclaimed implements cdc.Provisioner.
func (p Provisioner) CheckUnclaimed(ctx context.Context) error {
	conn, err := connectToPrimary(ctx, p.Config, setupApplicationName, querySettings)
	if err != nil {
		return fmt.Errorf("connect to PostgreSQL: %w", err)
	}
	defer closeConnection(conn)
	stored, err := loadSlotRecord(ctx, conn, p.Config.GetSlot())
	if err == nil && stored.checkOwner(0, false) != nil {
		return fmt.Errorf("%w, through slot %s: if this fleet has lost its disks, run lodestar create-log --adopt-slot; for a second fleet, set another origin.postgres.slot; "+
			"if no fleet needs the slot, release it with lodestar postgres-setup --drop-slot", cdc.ErrClaimed, p.Config.GetSlot())
	}
	return err
}

// DescribeConfigConflict implements cdc.Provisioner.
func (p Provisioner) DescribeConfigConflict(store *rowstore.Store) (string, error) {
	s := &settingsStore{store: store, local: copyReloadableSettings(p.Config)}
	if err := s.loadStored(); err != nil || s.encoded == nil || s.local.hasSameValues(s.stored) {
		return "", err
	}
	s.stored.Revision = 0
	return fmt.Sprintf("The store has:\n%s\nThe config file has:\n%s", s.stored.encode(), s.local.encode()), nil
}

// replaceStoredSettings puts the config file's settings in force. The operator has accepted any conflict.
func (p Provisioner) replaceStoredSettings(store *rowstore.Store) error {
	s := &settingsStore{store: store, local: copyReloadableSettings(p.Config)}
	if err := s.loadStored(); err != nil {
		return err
	}
	return s.saveLocalAsStored()
}

// ReserveVersions implements cdc.Provisioner.
func (p Provisioner) ReserveVersions(ctx context.Context, fs vfs.FS, directory string, shard keyspace.Shard, isAdopting bool) (keyspace.Index, func() error, error) {
	serverProbe, err := ProbeServers(ctx, p.Config)
	if err != nil {
		return 0, nil, fmt.Errorf("find PostgreSQL's primary: %w", err)
	}
	if err := serverProbe.LoadAnchor(fs, directory, shard); err != nil {
		return 0, nil, fmt.Errorf("read the position of the origin in %s, which must be stopped: %w", directory, err)
	}
	claim, err := decideSlotClaim(ctx, p.Config, fs, directory, shard, isAdopting)
	if err != nil {
		return 0, nil, err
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
		if err := errors.Join(saveSlotClaim(fs, directory, shard, claim), SaveServerProbe(fs, directory, shard, serverProbe)); err != nil {
			return fmt.Errorf("record PostgreSQL's primary in %s: %w", directory, err)
		}
		return rowstore.AccessStore(fs, directory, shard, p.replaceStoredSettings)
	}, nil
}
