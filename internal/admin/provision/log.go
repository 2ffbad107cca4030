package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector"
	"example.com/lodestar/internal/fileutil"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/security/pki"
)

// CreateLog replaces the lost log of one shard. It binds the stopped origin to a new log that starts after
// its last commit (I8), writes a data directory for each replica under dataRoot, and returns
// that offset. The origin is unchanged unless each of those is empty or absent.
func CreateLog(ctx context.Context, fleet *config.Fleet, originDirectory, dataRoot string) (keyspace.Offset, error) {
	for _, replica := range fleet.ListServers(pki.RoleLog) {
		if err := checkEmpty(filepath.Join(dataRoot, replica.Name)); err != nil {
			return keyspace.Offset{}, err
		}
	}
	if provisioner := connector.FindProvisioner(&fleet.Origin); provisioner != nil {
		if err := renumberOrigin(ctx, provisioner, fleet.GetShard(), originDirectory); err != nil {
			return keyspace.Offset{}, err
		}
	}
	return bindNewLog(fleet, drawLogID(fleet).AsReplacement(), originDirectory, dataRoot)
}

func drawLogID(fleet *config.Fleet) keyspace.LogID {
	return keyspace.NewLogID(rand.Uint64(), connector.FindProvisioner(&fleet.Origin) != nil).WithShard(fleet.GetShard())
}

func bindNewLog(fleet *config.Fleet, logID keyspace.LogID, originDirectory, dataRoot string) (keyspace.Offset, error) {
	lastCommit, err := rowstore.BindLog(vfs.Default, originDirectory, logID)
	if err != nil {
		return keyspace.Offset{}, fmt.Errorf("bind the origin in %s, which must be stopped, to the new log: %w", originDirectory, err)
	}
	replicas := fleet.ListServers(pki.RoleLog)[:len(fleet.Log.Replicas)] // The spare joins from an empty directory.
	for _, replica := range replicas {
		directory := filepath.Join(dataRoot, replica.Name)
		if err := changelog.Create(vfs.Default, directory, changelog.CreateOptions{
			LogID: logID, Start: lastCommit, PartitionCount: fleet.GetPartitionCount(), ReplicaIndex: replica.Index, ReplicaCount: len(replicas),
		}); err != nil {
			return keyspace.Offset{}, fmt.Errorf("create the log replica in %s: %w", directory, err)
		}
	}
	return keyspace.Offset{LogID: logID, Index: lastCommit}, nil
}

// renumberOrigin makes an origin in front of a database restart with a gap, above every earlier version. Its directory
// holds only versions, and may be lost. Without the old log nothing shows whether it is an old copy.
func renumberOrigin(ctx context.Context, provisioner cdc.Provisioner, shard keyspace.Shard, directory string) error {
	start, finish, err := provisioner.ReserveVersions(ctx, vfs.Default, directory, shard)
	if err != nil {
		return err
	}
	err = rowstore.Renumber(vfs.Default, directory, shard, start)
	if errors.Is(err, rowstore.ErrNoDatabase) {
		err = provisioner.CreateStore(vfs.Default, directory, start)
	}
	if err != nil {
		return fmt.Errorf("renumber the origin in %s, which must be stopped: %w", directory, err)
	}
	return finish()
}

func checkEmpty(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != fileutil.RecoveryDirectory }) {
		return fmt.Errorf("log directory %s is not empty: stop the old log and empty its directories first", directory)
	}
	return nil
}
