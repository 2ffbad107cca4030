package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/postgres"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/security/pki"
)

// CreateLog binds the stopped origin to a new log that starts after its last
// commit (I8), writes a data directory for each replica under dataRoot, and returns
// that offset. The origin is unchanged unless each of those is empty or absent.
func CreateLog(fleet *config.Fleet, originDirectory, dataRoot string) (keyspace.Offset, error) {
	replicas := fleet.ListServers(pki.RoleLog)
	for _, replica := range replicas {
		if err := checkEmpty(filepath.Join(dataRoot, replica.Name)); err != nil {
			return keyspace.Offset{}, err
		}
	}
	logID := keyspace.NewLogID(rand.Uint64(), fleet.Origin.Postgres != nil)
	lastCommit, err := bindOrigin(originDirectory, logID)
	if err != nil {
		return keyspace.Offset{}, fmt.Errorf("bind the origin in %s, which must be stopped, to the new log: %w", originDirectory, err)
	}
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

// bindOrigin returns the index after which the log must start. The directory of a
// PostgreSQL origin holds only versions, and without the old log nothing shows whether
// it is an old copy. It therefore restarts with a gap, above every earlier version.
func bindOrigin(directory string, logID keyspace.LogID) (keyspace.Index, error) {
	if logID.NeedsProgress() {
		// No origin has assigned one version per microsecond since 1970.
		start := keyspace.Index(time.Now().UnixMicro())
		err := rowstore.Renumber(vfs.Default, directory, start)
		if errors.Is(err, rowstore.ErrNoDatabase) {
			err = postgres.Create(vfs.Default, directory, start)
		}
		if err != nil {
			return 0, err
		}
	}
	return rowstore.BindLog(vfs.Default, directory, logID)
}

func checkEmpty(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("log directory %s is not empty: stop the old log and empty its directories first", directory)
	}
	return nil
}
