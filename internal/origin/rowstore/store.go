// Package rowstore is an origin's disk. A commit is durable in the outbox before it is published (I1), and
// reaches the rows only once it is sequenced. So the rows of every replica are a prefix of the log (I10).
// Reads see the outbox's commits through an overlay in memory.
package rowstore

import (
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// databaseDirectory is Pebble's directory within the origin's data directory.
const databaseDirectory = "database"

// slowCommitDuration is the duration from which a commit is logged, with what it waited for.
const slowCommitDuration = 250 * time.Millisecond

// ErrNotBound marks a store whose creation was interrupted before BindLog.
var ErrNotBound = errors.New("not bound to a log")

// ErrNoDatabase marks a data directory in which Create has not completed.
var ErrNoDatabase = errors.New("no origin database")

// Store implements origin.OutboxStore, origin.SettingsStore, origin.EpochStore and origin.ReplicaStore.
type Store struct {
	descriptor
	pebble       *database
	logger       *slog.Logger
	inlineLimit  int
	isCommitting atomic.Bool
	isWritable   atomic.Bool
	isReplicated atomic.Bool
	// startedWriteCount and endedWriteCount count Pebble's batches.
	startedWriteCount, endedWriteCount atomic.Uint64
	overlay                            overlay
	copy                               copyProgress
	valueLimit                         valueLimit
	// committed belongs to Commit.
	committed        keyspace.Index
	leadingNoOpCount atomic.Uint64
	// trimmed belongs to TrimOutbox, which holds trimMutex.
	trimMutex sync.Mutex
	trimmed   keyspace.Index
}

// Options configure Open.
type Options struct {
	// InlineLimit is the largest value that a record carries; see origin.BuildBatches.
	InlineLimit int
	// ReplicaCount, if above 1, opens an empty directory as a store that must copy the rows of another.
	ReplicaCount int
	Logger       *slog.Logger
}

// Description says what the keys without a row hold.
type Description struct {
	// Kind names the kind of origin, which alone interprets Base.
	Kind, Base string
}

// Create creates a store whose first record follows start. It fails if directory
// has one already.
func Create(fs vfs.FS, directory string, description Description, start keyspace.Index) error {
	return createStore(fs, directory, description, start, copyProgress{})
}

func createStore(fs vfs.FS, directory string, description Description, start keyspace.Index, progress copyProgress) (err error) {
	if err = checkDirectory(fs, directory); err != nil && !errors.Is(err, ErrNoDatabase) {
		return err
	}
	isNew := errors.Is(err, ErrNoDatabase)
	db, err := openDatabase(fs, directory, isNew, slog.Default())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	var existing []byte
	if isNew {
		err = db.removeManifestMarkers()
	} else {
		existing, err = readValue(db, descriptorKey)
	}
	if err != nil || existing != nil {
		return fmt.Errorf("create an origin database in %s: %w", directory, cmp.Or(err, iofs.ErrExist))
	}
	if err := db.enableWrites(); err != nil {
		return fmt.Errorf("create an origin database in %s: %w", directory, err)
	}
	s, batch := &Store{pebble: db, logger: slog.Default()}, db.NewBatch()
	return s.commitBatch(batch, pebble.Sync, errors.Join(
		batch.Set(descriptorKey, wire.Append(nil, &descriptor{Description: description}), nil),
		batch.Set(appliedKey, appendIndex(nil, start), nil),
		progress.addToBatch(batch),
	))
}

// BindLog binds the stopped origin in directory to a new log and applies its
// outbox. It returns the last commit, after which that log must start.
func BindLog(fs vfs.FS, directory string, logID keyspace.LogID) (keyspace.Index, error) {
	return BindLogFrom(fs, directory, logID, 0)
}

// BindLogFrom is BindLog for a log that starts after minStart or later. A repetition for the same logID returns the same index.
func BindLogFrom(fs vfs.FS, directory string, logID keyspace.LogID, minStart keyspace.Index) (_ keyspace.Index, err error) {
	if logID == 0 {
		return 0, errors.New("log ID is 0, expected a random nonzero value")
	}
	s, err := openReadOnlyStore(fs, directory, Options{Logger: slog.Default()})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if err := s.logID.CheckShard(logID.GetShard()); err != nil && s.logID != 0 {
		return 0, err
	}
	if err := s.applyOutbox(); err != nil {
		return 0, err
	}
	batch := s.pebble.NewBatch()
	if s.logID != logID && s.committed < minStart {
		if s.CountLeadingNoOps() == uint64(s.committed) {
			err = batch.Set(leadingNoOpsKey, appendIndex(nil, minStart), nil)
		}
		s.committed, err = minStart, errors.Join(err, batch.Set(appliedKey, appendIndex(nil, minStart), nil))
	}
	s.logID = logID
	return s.committed, s.commitBatch(batch, pebble.Sync, errors.Join(
		err,
		batch.Set(descriptorKey, wire.Append(nil, &s.descriptor), nil),
		batch.Set(trimPointKey, appendIndex(nil, s.committed), nil),
	))
}

// applyOutbox takes every commit for sequenced, as it will be in a new log.
func (s *Store) applyOutbox() error {
	if err := s.checkComplete(); err != nil {
		return err
	}
	if err := s.EnableWrites(); err != nil {
		return err
	}
	return s.TrimOutbox(s.committed)
}

// Open opens the store in directory, which must be of this kind and bound to a log. Until EnableWrites, an existing store is unchanged.
func Open(fs vfs.FS, directory, kind string, options Options) (*Store, error) {
	s, err := openReadOnlyStore(fs, directory, options)
	if errors.Is(err, ErrNoDatabase) && options.ReplicaCount > 1 {
		if err = createStore(fs, directory, Description{Kind: kind}, 0, copyProgress{isActive: true}); err == nil {
			s, err = openReadOnlyStore(fs, directory, options)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case s.Kind != kind:
		err = fmt.Errorf("%s holds the data of a %s origin, expected that of a %s origin", directory, s.Kind, kind)
	case options.ReplicaCount <= 1 && s.checkComplete() != nil:
		err = s.checkComplete()
	case s.logID == 0 && !s.copy.isActive:
		err = fmt.Errorf("the origin in %s is %w: run lodestar create-log", directory, ErrNotBound)
	default:
		return s, nil
	}
	return nil, errors.Join(err, s.Close())
}

// EnableWrites implements origin.OutboxStore. After an error, only Close may be called.
func (s *Store) EnableWrites() error {
	if s.IsWritable() {
		return nil
	}
	err := s.pebble.enableWrites()
	if err == nil {
		err = s.saveFormat(true)
	}
	if err == nil {
		err = s.TrimOutbox(s.trimmed) // A crash may have interrupted it.
	}
	if err != nil {
		return fmt.Errorf("open the origin database in %s for writing: %w", s.pebble.directory, err)
	}
	s.isWritable.Store(true)
	return nil
}

// saveFormat needs no sync, because any later commit follows it in the WAL.
func (s *Store) saveFormat(mayHavePendingRows bool) error {
	s.mayHavePendingRows = mayHavePendingRows
	return s.pebble.Set(descriptorKey, wire.Append(nil, &s.descriptor), pebble.NoSync)
}

// IsWritable reports whether EnableWrites has succeeded.
func (s *Store) IsWritable() bool { return s.isWritable.Load() }

// GetLogID returns the log that the store is bound to.
func (s *Store) GetLogID() keyspace.LogID { return s.logID }

// IsComplete reports whether the store is bound to a log, and is no unfinished copy of another replica's.
func (s *Store) IsComplete() bool { return s.logID != 0 && s.checkComplete() == nil }

// GetTrimPoint returns the last index that is known to be sequenced. It must not overlap TrimOutbox.
func (s *Store) GetTrimPoint() keyspace.Index { return s.trimmed }

// GetCommitted returns the index of the last record. It must not overlap a commit.
func (s *Store) GetCommitted() keyspace.Index { return s.committed }

// Close closes the database. No other call may be in progress.
func (s *Store) Close() (err error) {
	if s.IsWritable() {
		s.FlushMemTables()
		err = s.pebble.saveStartKeys()
	}
	if s.IsWritable() && len(s.overlay.batches) == 0 && s.checkComplete() == nil {
		err = errors.Join(err, s.saveFormat(false))
	}
	return errors.Join(err, s.pebble.Close())
}

// openReadOnlyStore returns a store that needs EnableWrites before any change.
func openReadOnlyStore(fs vfs.FS, directory string, options Options) (*Store, error) {
	if err := checkDirectory(fs, directory); err != nil {
		return nil, err
	}
	db, err := openDatabase(fs, directory, false, options.Logger)
	if err != nil {
		return nil, err
	}
	s := &Store{pebble: db, logger: options.Logger, inlineLimit: options.InlineLimit}
	if err := s.loadMetadata(); err != nil {
		return nil, errors.Join(fmt.Errorf("%w in %s", err, directory), db.Close())
	}
	return s, nil
}

func (s *Store) loadMetadata() error {
	encoded, err := readValue(s.pebble, descriptorKey)
	if err != nil {
		return err
	}
	if encoded == nil {
		return ErrNoDatabase
	}
	if err := wire.Decode(encoded, &s.descriptor); err != nil {
		return fmt.Errorf("decode the origin's descriptor: %w", err)
	}
	if s.committed, err = readMarker(s.pebble, appliedKey); err != nil {
		return err
	}
	if s.trimmed, err = readMarker(s.pebble, trimPointKey); err != nil {
		return err
	}
	return errors.Join(s.loadLeadingNoOps(), decodeValue(s.pebble, copyKey, &s.copy), s.loadOverlay())
}

func (s *Store) loadLeadingNoOps() error {
	lastNoOp, err := readMarker(s.pebble, leadingNoOpsKey)
	s.leadingNoOpCount.Store(uint64(lastNoOp))
	return err
}

func newPebbleOptions(fs vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatTableFormatV6,
		// The memtables take up to 256 MiB of the cache. The rest must hold the Bloom filters,
		// 10 bits per row, or each read loads whole filters again; see journal/decisions/stalls.md.
		CacheSize: 512 << 20,
		// These sizes absorb bursts without a write stall; see journal/decisions/origin.md.
		MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 24, L0StopWritesThreshold: 200, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 4 },
	}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels inherit it
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// commitBatch commits batch unless building it gave buildErr, and closes it.
func (s *Store) commitBatch(batch *pebble.Batch, options *pebble.WriteOptions, buildErr error) error {
	if buildErr != nil {
		return errors.Join(buildErr, batch.Close())
	}
	s.startedWriteCount.Add(1)
	err := batch.Commit(options)
	s.endedWriteCount.Add(1)
	if stats := batch.CommitStats(); stats.TotalDuration >= slowCommitDuration {
		s.logger.Warn("a commit to the origin's disk was slow", "duration", stats.TotalDuration, "sync_wait", stats.CommitWaitDuration,
			"wal_rotation", stats.WALRotationDuration, "memtable_stall", stats.MemTableWriteStallDuration, "level0_stall", stats.L0ReadAmpWriteStallDuration)
	}
	return errors.Join(err, batch.Close())
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, values ...any) {
	l.logger.Debug("pebble", "event", fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.logger.Error("pebble", "error", fmt.Sprintf(format, values...))
}

// Fatalf must not return: Pebble calls it when a commit may not be durable.
func (l pebbleLogger) Fatalf(format string, values ...any) {
	l.Errorf(format, values...)
	os.Exit(1)
}
