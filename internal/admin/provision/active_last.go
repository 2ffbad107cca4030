package provision

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/security/pki"
)

const activeLastHint = "name the directory of the replica that was active last or, if that is lost, add --accept-standby"

// CheckActiveLast returns an error unless directory belongs to the replica of a simulated origin that was active last, since any other
// may lack acknowledged writes. A replica that died while it was active has no trace of its successor, so it compares the store
// of every other replica, in a directory of its name beside directory. In front of a database, any replica's directory serves.
func CheckActiveLast(fleet *config.Fleet, directory string) error {
	if connector.FindProvisioner(&fleet.Origin) != nil {
		return nil
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	named, err := readStoreState(fleet, directory)
	if err != nil {
		return fmt.Errorf("read the origin in %s, which must be stopped: %w", directory, err)
	}
	if named.WasStandby {
		return fmt.Errorf("the origin replica in %s was a standby, and may lack acknowledged writes: %s", directory, activeLastHint)
	}
	replicas := fleet.ListServers(pki.RoleOrigin)
	var failures error
	for _, replica := range replicas {
		otherDirectory := filepath.Join(filepath.Dir(directory), replica.Name)
		if len(replicas) == 1 || otherDirectory == directory {
			continue
		}
		switch other, err := readStoreState(fleet, otherDirectory); {
		case err != nil:
			failures = errors.Join(failures, fmt.Errorf("%s: %w", otherDirectory, err))
		case other.IsComplete && other.LogID != named.LogID:
			return errors.New(describeOtherLogs(directory, otherDirectory))
		case other.isAheadOf(&named):
			return fmt.Errorf("the origin replica in %s has epoch %d and index %d, but %s has epoch %d and index %d, so it may lack acknowledged writes: %s",
				directory, named.Epoch, named.LastIndex, otherDirectory, other.Epoch, other.LastIndex, activeLastHint)
		case !other.IsComplete:
			failures = errors.Join(failures, fmt.Errorf("%s: the store is incomplete", otherDirectory))
		}
	}
	if failures != nil {
		return fmt.Errorf("the origin replica in %s lacks acknowledged writes if another was active after it, and not every other's store can be compared:\n%w\n"+
			"run create-log on the running processes, without --origin-dir, or, if those stores are lost, add --accept-standby", directory, failures)
	}
	return nil
}

// describeOtherLogs takes two stores, one of which an earlier create-log left behind. That one can have the higher epoch.
func describeOtherLogs(first, second string) string {
	return fmt.Sprintf("%s and %s have stores of different logs, whose epochs cannot be compared: "+
		"empty the store that the last create-log did not continue, and add --accept-standby", first, second)
}

// readStoreState describes the stopped origin in directory.
func readStoreState(fleet *config.Fleet, directory string) (state State, _ error) {
	err := rowstore.ReadStore(vfs.Default, directory, fleet.GetShard(), func(store *rowstore.Store) error {
		epoch, _, epochErr := store.LoadEpoch()
		wasStandby, err := store.WasStandby()
		laterFile, fileErr := store.FindLaterFile()
		isCopy, copyErr := store.IsCopy()
		state = State{LogID: store.GetLogID(), IsComplete: store.IsComplete(), Epoch: uint64(epoch), WasStandby: wasStandby, LastIndex: store.GetCommitted(), LaterFile: laterFile, IsCopy: isCopy}
		var configErr error
		if provisioner := connector.FindProvisioner(&fleet.Origin); provisioner != nil && len(fleet.Origin.Replicas) > 1 {
			state.ConfigConflict, configErr = provisioner.DescribeConfigConflict(store)
		}
		return errors.Join(epochErr, err, fileErr, copyErr, configErr)
	})
	return state, err
}
