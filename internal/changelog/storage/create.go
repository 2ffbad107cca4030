package storage

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

// Create initializes the directory of one first member of a log that starts after head.
func Create(fs vfs.FS, directory string, own Identity, replicaCount int, head keyspace.Index) error {
	if err := createDirectory(fs, directory); err != nil {
		return err
	}
	if _, err := fs.Stat(fs.PathJoin(directory, CheckpointFileName)); err == nil {
		return fmt.Errorf("directory %s already holds a log: %w", directory, os.ErrExist)
	}
	if err := removeLogFiles(fs, directory); err != nil {
		return err
	}
	initial := watermarkFile{watermark: watermark{lastSegment: 1}}
	if err := errors.Join(initial.open(fs, directory), initial.close()); err != nil {
		return err
	}
	members := make(Membership, replicaCount)
	for rank := range members {
		members[rank] = Member{ID: NewMemberID(rank, 1), IsVoter: true}
	}
	return writeCheckpoint(fs, directory, appendFrame(nil, &checkpoint{
		Identity:     own,
		term:         1,
		vote:         computeFlaggedVote(1),
		base:         AppliedState{LogPosition: LogPosition{Term: 1, Index: 1}, Head: head, Members: members},
		firstSegment: 1,
	}))
}

// HasLogFiles reports whether directory holds a log, or a part of one.
func HasLogFiles(fs vfs.FS, directory string) (bool, error) {
	if _, err := fs.Stat(fs.PathJoin(directory, CheckpointFileName)); !errors.Is(err, os.ErrNotExist) {
		return err == nil, err
	}
	segments, err := listSegments(fs, directory)
	return len(segments) > 0, err
}
