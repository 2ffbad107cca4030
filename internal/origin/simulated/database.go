// Package simulated is an origin for tests and demonstrations: a versioned store
// on Pebble over a computed base data set, with the limiter and audit that judge
// whether the fleet keeps its read budget.
package simulated

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/dataset"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/wire"
)

// databaseDirectory is Pebble's directory within the origin's data directory.
const databaseDirectory = "database"

// ErrNoDatabase marks a data directory in which Create has not completed.
var ErrNoDatabase = errors.New("no origin database")

// Database implements origin.Backend.
type Database struct {
	descriptor
	pebble       *pebble.DB
	inlineLimit  int
	isCommitting atomic.Bool
	// committed belongs to Commit.
	committed keyspace.Index
	// trimmed belongs to TrimOutbox.
	trimmed keyspace.Index
}

var _ origin.Backend = (*Database)(nil)

// DatabaseOptions configure Open.
type DatabaseOptions struct {
	// InlineLimit is the largest value that a record carries; see origin.BuildBatches.
	InlineLimit int
	Logger      *slog.Logger
}

// Create creates the database of an origin that holds base. It fails if directory
// has one already.
func Create(fs vfs.FS, directory string, base dataset.Dataset) (err error) {
	if err := base.Validate(); err != nil {
		return err
	}
	db, err := openPebble(fs, directory, slog.Default())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	existing, err := readValue(db, descriptorKey)
	if err != nil {
		return err
	}
	if existing != nil {
		return fmt.Errorf("create an origin database in %s: %w", directory, iofs.ErrExist)
	}
	return db.Set(descriptorKey, wire.Append(nil, &descriptor{dataset: base}), pebble.Sync)
}

// BindLog binds the stopped origin in directory to a new log and discards its
// outbox. It returns the last commit, after which that log must start.
func BindLog(fs vfs.FS, directory string, logID keyspace.LogID) (_ keyspace.Index, err error) {
	if logID == 0 {
		return 0, errors.New("log ID is 0, expected a random nonzero value")
	}
	d, err := openDatabase(fs, directory, DatabaseOptions{Logger: slog.Default()})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	d.logID = logID
	batch := d.pebble.NewBatch()
	return d.committed, commitBatch(batch, pebble.Sync, errors.Join(
		batch.Set(descriptorKey, wire.Append(nil, &d.descriptor), nil),
		batch.Set(trimPointKey, appendIndex(nil, d.committed), nil),
		batch.DeleteRange(outboxBounds.LowerBound, outboxBounds.UpperBound, nil),
	))
}

// Open opens the database in directory, which must be bound to a log.
func Open(fs vfs.FS, directory string, options DatabaseOptions) (*Database, error) {
	d, err := openDatabase(fs, directory, options)
	if err == nil && d.logID == 0 {
		return nil, errors.Join(fmt.Errorf("the origin in %s is not bound to a log: run lodestar create-log", directory), d.Close())
	}
	return d, err
}

// Close closes the database. No other call may be in progress.
func (d *Database) Close() error { return d.pebble.Close() }

func openDatabase(fs vfs.FS, directory string, options DatabaseOptions) (*Database, error) {
	// Pebble would create the directory.
	if _, err := fs.Stat(fs.PathJoin(directory, databaseDirectory)); errors.Is(err, iofs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrNoDatabase, directory)
	}
	db, err := openPebble(fs, directory, options.Logger)
	if err != nil {
		return nil, err
	}
	d := &Database{pebble: db, inlineLimit: options.InlineLimit}
	if err := d.loadMetadata(); err != nil {
		return nil, errors.Join(fmt.Errorf("%w in %s", err, directory), db.Close())
	}
	return d, nil
}

func (d *Database) loadMetadata() error {
	encoded, err := readValue(d.pebble, descriptorKey)
	if err != nil {
		return err
	}
	if encoded == nil {
		return ErrNoDatabase
	}
	if err := wire.Decode(encoded, &d.descriptor); err != nil {
		return fmt.Errorf("decode the origin's descriptor: %w", err)
	}
	if d.committed, err = readMarker(d.pebble, committedKey); err != nil {
		return err
	}
	d.trimmed, err = readMarker(d.pebble, trimPointKey)
	return err
}

func openPebble(fs vfs.FS, directory string, logger *slog.Logger) (*pebble.DB, error) {
	options := &pebble.Options{
		FS: fs, Logger: pebbleLogger{logger}, FormatMajorVersion: pebble.FormatTableFormatV6, CacheSize: 256 << 20,
		// These sizes absorb bursts without a write stall; see journal/origin.md.
		MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 24, L0StopWritesThreshold: 200, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 4 },
		EventListener: &pebble.EventListener{WriteStallBegin: func(stall pebble.WriteStallBeginInfo) {
			logger.Warn("Pebble stalled writes", "reason", stall.Reason)
		}},
	}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels inherit it
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(fs.PathJoin(directory, databaseDirectory), options)
	if err != nil {
		return nil, fmt.Errorf("open the origin database in %s, which no other process may be using: %w", directory, err)
	}
	return db, nil
}

// commitBatch commits batch unless building it gave buildErr, and closes it.
func commitBatch(batch *pebble.Batch, options *pebble.WriteOptions, buildErr error) error {
	if buildErr != nil {
		return errors.Join(buildErr, batch.Close())
	}
	return errors.Join(batch.Commit(options), batch.Close())
}

// pebbleLogger implements pebble.Logger.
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
