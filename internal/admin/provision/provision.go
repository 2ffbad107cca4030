// Package provision creates a fleet's logs and origins, on running processes or in local directories.
// Only an operator's command creates them, so a lost disk is never mistaken for a new fleet (I8, I11).
package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector"
	"example.com/lodestar/internal/fileutil"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/simulated"
)

// Initialize creates the fleet's secrets directory and data root, and returns the
// offset after which each shard's log starts. It changes nothing if either exists.
func Initialize(fleet *config.Fleet) (starts []keyspace.Offset, err error) {
	for _, path := range []string{string(fleet.GetSecrets()), fleet.GetDataRoot()} {
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s exists, so this fleet is already initialized; a process that lost its disk needs no init", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	staging, err := os.MkdirTemp(filepath.Dir(fleet.GetDataRoot()), "data.incomplete-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(staging)
	if starts, err = CreateData(fleet, staging); err != nil {
		return nil, err
	}
	if err := fleet.GetSecrets().Create(fleet.ListCertificateHosts()); err != nil {
		return nil, err
	}
	return starts, fileutil.Rename(staging, fleet.GetDataRoot())
}

// CreateData creates the data directories of every origin and log replica under dataRoot,
// and returns the offset after which each shard's log starts.
func CreateData(fleet *config.Fleet, dataRoot string) (starts []keyspace.Offset, err error) {
	for _, shard := range fleet.ListShards() {
		start, err := createShardData(shard, dataRoot)
		if err != nil {
			return nil, err
		}
		starts = append(starts, start)
	}
	return starts, nil
}

func createShardData(fleet *config.Fleet, dataRoot string) (keyspace.Offset, error) {
	originDirectory := filepath.Join(dataRoot, fleet.GetOrigin().Name)
	if err := createOrigin(fleet, originDirectory); err != nil {
		return keyspace.Offset{}, fmt.Errorf("create the origin: %w", err)
	}
	return bindNewLog(fleet, drawLogID(fleet), originDirectory, dataRoot)
}

// createOrigin creates the store of a new fleet's origin, which is bound to no log.
func createOrigin(fleet *config.Fleet, directory string) error {
	if provisioner := connector.FindProvisioner(&fleet.Origin); provisioner != nil {
		return provisioner.CreateStore(vfs.Default, directory, 0)
	}
	return simulated.Create(vfs.Default, directory, simulated.NewBase(fleet.Origin.Simulated.BaseData))
}
