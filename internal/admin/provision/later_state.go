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
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/rowstore"
)

const restoreHint = "to restore a backup, and lose the writes since, add --restore-backup"

// SeenIndex is the index of a record that the log has committed. The indexes of a shard's successive logs rise.
type SeenIndex struct {
	Index keyspace.Index
	// Source names the process or file that has it.
	Source string
}

// checkLaterState returns an error if a file of a simulated origin's store, or one of seen, shows that the store is outdated, or if it is a copy.
// With a database, it returns one if the stored settings differ from the config file, since nothing shows which is outdated.
func (r *Replacement) checkLaterState(fleet *config.Fleet, storeName string, store *State, seen []SeenIndex) error {
	if store.ConfigConflict != "" && !r.RestoresBackup {
		return fmt.Errorf("%s has other mappings, unpromotable_standbys or failover than its config file: if the file is outdated, correct it and restart the replica; "+
			"to put the file's in force, add --restore-backup\n%s", storeName, store.ConfigConflict)
	}
	if r.RestoresBackup || connector.FindProvisioner(&fleet.Origin) != nil {
		return nil
	}
	if store.LaterFile != "" {
		return fmt.Errorf("%s is an unfinished copy over an earlier one, because its file %s is of a later state than the others: finish the copy or, %s", storeName, store.LaterFile, restoreHint)
	}
	if r.acceptsLostWrites(fleet) {
		return nil
	}
	for _, other := range seen {
		if other.Index > store.LastIndex {
			return fmt.Errorf("%s is outdated, because it ends at index %d, and %s has seen index %d: use the origin's current directory or, %s", storeName, store.LastIndex, other.Source, other.Index, restoreHint)
		}
	}
	if store.IsCopy {
		return fmt.Errorf("%s may be outdated, because its files have been copied, or had their owner or mode changed, since a log last accepted it: "+
			"use the origin's current directory or, to continue from this one and lose any later writes, add --restore-backup", storeName)
	}
	return nil
}

// acceptsLostWrites reports whether the operator has accepted that a simulated origin's store may lack acknowledged writes.
func (r *Replacement) acceptsLostWrites(fleet *config.Fleet) bool {
	return r.RestoresBackup || r.AcceptsStandby && len(fleet.Origin.Replicas) > 1
}

// CheckLaterState is checkLaterState for the stopped origin in directory. It adds to seen the snapshots of the cache nodes in the fleet's data root.
func (r *Replacement) CheckLaterState(fleet *config.Fleet, directory string, seen []SeenIndex) error {
	hasDatabase := connector.FindProvisioner(&fleet.Origin) != nil
	if hasDatabase && len(fleet.Origin.Replicas) <= 1 || !hasDatabase && r.RestoresBackup {
		return nil
	}
	store, err := readStoreState(fleet, directory)
	switch {
	case hasDatabase && (err == nil || errors.Is(err, rowstore.ErrNoDatabase)):
		return r.checkLaterState(fleet, directory, &store, nil)
	case err != nil:
		return fmt.Errorf("read the origin in %s, which must be stopped: %w", directory, err)
	}
	entries, err := os.ReadDir(fleet.GetDataRoot())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		snapshots := snapshot.GetDirectory(vfs.Default, filepath.Join(fleet.GetDataRoot(), entry.Name()))
		seen = append(seen, SeenIndex{snapshot.FindHighestIndex(vfs.Default, snapshots, fleet.GetShard()), "a snapshot in " + snapshots})
	}
	return r.checkLaterState(fleet, directory, &store, seen)
}
