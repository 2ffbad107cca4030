package rowstore

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

// Renumber makes the stopped origin in directory number its records above start, and
// deletes its backend's state. BindLog must follow. A store that is not yet bound to a
// log, or whose rows are the only copy of the data, is left unchanged.
func Renumber(fs vfs.FS, directory string, shard keyspace.Shard, start keyspace.Index) (err error) {
	s, err := openReadOnlyStore(fs, directory, Options{Logger: slog.Default()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if !s.logID.NeedsProgress() {
		return nil
	}
	if err := s.logID.CheckShard(shard); err != nil {
		return err
	}
	if err := s.applyOutbox(); err != nil {
		return err
	}
	batch := s.pebble.NewBatch()
	return s.commitBatch(batch, pebble.Sync, errors.Join(
		batch.Set(appliedKey, appendIndex(nil, max(s.committed, start)), nil),
		batch.Delete(stateKey, nil),
	))
}
