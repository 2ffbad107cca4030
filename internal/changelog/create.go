package changelog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

// CreateOptions describes a new log and one of its replicas. All fields but
// ReplicaIndex must be equal for all replicas.
type CreateOptions struct {
	LogID keyspace.LogID
	// Start is the head of the new log: its first record has index Start+1.
	Start          keyspace.Index
	PartitionCount keyspace.PartitionCount
	// ReplicaIndex is the replica's index in Options.Replicas.
	ReplicaIndex, ReplicaCount int
}

// Create initializes one replica's directory. It is the only way to create a
// log. If directory already holds a log, the error wraps os.ErrExist.
func Create(fs vfs.FS, directory string, options CreateOptions) error {
	if options.LogID == 0 {
		return errors.New("LogID = 0, expected a random nonzero value")
	}
	if err := errors.Join(options.PartitionCount.Validate(), validateReplicaIndex(options.ReplicaIndex, options.ReplicaCount)); err != nil {
		return err
	}
	return storage.Create(fs, directory, storage.Identity{LogID: options.LogID, PartitionCount: options.PartitionCount, MemberID: storage.NewMemberID(options.ReplicaIndex, 1)}, options.ReplicaCount, options.Start)
}

func validateReplicaIndex(index, count int) error {
	if count < 1 || count > config.MaxReplicaCount {
		return fmt.Errorf("replica count is %d, expected 1 to %d", count, config.MaxReplicaCount)
	}
	if index < 0 || index >= count {
		return fmt.Errorf("replica index is %d, expected 0 to %d", index, count-1)
	}
	return nil
}

// GetLogID returns the log that the replica holds, or 0.
func (r *Replica) GetLogID() keyspace.LogID { return r.storage.LogID }

// HasSeenPlacedNode reports whether a cache node that has a placement map of some log has sent a heartbeat since the replica's start.
func (r *Replica) HasSeenPlacedNode() bool { return r.hasSeenPlacedNode }

// GetSubscribedIndex returns the highest index, of any log, after which a cache node has subscribed since the replica's start.
func (r *Replica) GetSubscribedIndex() keyspace.Index { return r.subscribedIndex }

// HasSeenFollowingNode reports whether a cache node that has followed some log has subscribed since the replica's start.
func (r *Replica) HasSeenFollowingNode() bool { return r.hasSeenFollowingNode }
