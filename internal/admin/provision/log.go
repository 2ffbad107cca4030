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
	"time"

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

// A simulated origin's later logs start at clockStartOffset plus the Unix time in microseconds, since no origin assigns a version per microsecond.
const (
	clockStartOffset = 1 << 52
	// maxClockStart keeps a log's versions below 2^53, above which JavaScript rounds integers.
	maxClockStart = 1<<53 - 1<<46
)

// CreateLog replaces the lost log of one shard. It binds the stopped origin to a new log that starts after
// its last commit (I8), writes a data directory for each replica under dataRoot, and returns
// that offset. The origin is unchanged unless each of those is empty or absent. isAdopting is that of cdc.Provisioner.
func CreateLog(ctx context.Context, fleet *config.Fleet, originDirectory, dataRoot string, fleetBudget int, isAdopting bool) (keyspace.Offset, error) {
	for _, replica := range fleet.ListServers(pki.RoleLog) {
		if err := checkEmpty(filepath.Join(dataRoot, replica.Name)); err != nil {
			return keyspace.Offset{}, err
		}
	}
	if err := prepareReplacement(ctx, fleet, originDirectory, fleetBudget, isAdopting); err != nil {
		return keyspace.Offset{}, err
	}
	if err := removePlan(originDirectory); err != nil { // that of an interrupted command over the network
		return keyspace.Offset{}, err
	}
	return bindNewLog(fleet, drawLogID(fleet).AsReplacement(), originDirectory, dataRoot)
}

// prepareReplacement makes the stopped origin in originDirectory ready for a log that replaces a lost one.
func prepareReplacement(ctx context.Context, fleet *config.Fleet, originDirectory string, fleetBudget int, isAdopting bool) error {
	if provisioner := connector.FindProvisioner(&fleet.Origin); provisioner != nil {
		if err := renumberOrigin(ctx, provisioner, fleet.GetShard(), originDirectory, isAdopting); err != nil {
			return err
		}
	}
	// The budget precedes the log, without which the origin cannot start, so an interrupted command leaves no backup's budget in force.
	if err := saveBudget(fleet, originDirectory, fleetBudget); err != nil {
		return fmt.Errorf("save the budget of the origin in %s, which must be stopped: %w", originDirectory, err)
	}
	return nil
}

func drawLogID(fleet *config.Fleet) keyspace.LogID {
	return keyspace.NewLogID(rand.Uint64(), connector.FindProvisioner(&fleet.Origin) != nil).WithShard(fleet.GetShard())
}

func bindNewLog(fleet *config.Fleet, logID keyspace.LogID, originDirectory, dataRoot string) (keyspace.Offset, error) {
	plan, err := bindOrigin(fleet, logID, originDirectory)
	if err != nil {
		return keyspace.Offset{}, err
	}
	for _, replica := range fleet.ListServers(pki.RoleLog)[:plan.ReplicaCount] { // The spare joins from an empty directory.
		if err := createReplica(filepath.Join(dataRoot, replica.Name), &plan, replica.Index); err != nil {
			return keyspace.Offset{}, err
		}
	}
	return plan.GetStart(), nil
}

// bindOrigin binds the stopped origin in directory to logID, and describes that log. It may be repeated.
func bindOrigin(fleet *config.Fleet, logID keyspace.LogID, directory string) (Plan, error) {
	var minStart keyspace.Index
	if logID.IsReplacement() && !logID.NeedsProgress() { // Nothing need show that the store is a backup, whose next versions clients have seen.
		now := time.Now()
		if minStart = keyspace.Index(clockStartOffset + now.UnixMicro()); minStart > maxClockStart {
			return Plan{}, fmt.Errorf("this machine's clock shows %v, expected the current time, from which the new log's versions start", now.UTC())
		}
	}
	lastCommit, err := rowstore.BindLogFrom(vfs.Default, directory, logID, minStart)
	if err != nil {
		return Plan{}, fmt.Errorf("bind the origin in %s, which must be stopped, to the new log: %w", directory, err)
	}
	return Plan{LogID: logID, Start: lastCommit, PartitionCount: fleet.GetPartitionCount(), ReplicaCount: len(fleet.Log.Replicas)}, nil
}

func createReplica(directory string, plan *Plan, replicaIndex int) error {
	if err := changelog.Create(vfs.Default, directory, changelog.CreateOptions{
		LogID: plan.LogID, Start: plan.Start, PartitionCount: plan.PartitionCount, ReplicaIndex: replicaIndex, ReplicaCount: plan.ReplicaCount,
	}); err != nil {
		return fmt.Errorf("create the log replica in %s: %w", directory, err)
	}
	return nil
}

// renumberOrigin makes an origin in front of a database restart with a gap, above every earlier version. Its directory
// holds only versions, and may be lost. Without the old log nothing shows whether it is an old copy.
func renumberOrigin(ctx context.Context, provisioner cdc.Provisioner, shard keyspace.Shard, directory string, isAdopting bool) error {
	start, finish, err := provisioner.ReserveVersions(ctx, vfs.Default, directory, shard, isAdopting)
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
