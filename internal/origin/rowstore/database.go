package rowstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// database is a Pebble database that had every synced byte of its WALs and manifest when it was opened.
type database struct {
	*pebble.DB
	checksums *checksumFile
	lock      *pebble.Lock
}

// openDatabase changes nothing in a directory that it refuses. isNew is set if checkDirectory has returned ErrNoDatabase.
func openDatabase(fs vfs.FS, directory string, isNew bool, logger *slog.Logger) (_ *database, err error) {
	databasePath, options := fs.PathJoin(directory, databaseDirectory), newPebbleOptions(fs)
	if err := createDirectory(fs, databasePath); err != nil {
		return nil, err
	}
	if options.Lock, err = pebble.LockDirectory(databasePath, fs); err != nil {
		return nil, fmt.Errorf("open the origin database in %s, which no other process may be using: %w", directory, err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, options.Lock.Close())
		}
	}()
	var entries []checksumEntry
	var manifestName string
	if !isNew {
		if entries, manifestName, err = verifyDatabase(directory, options, logger); err != nil {
			return nil, fmt.Errorf("the origin database in %s is incomplete or damaged: %w; finish copying or restoring it, or treat its disk as lost", directory, err)
		}
	}
	if entries == nil {
		if entries, err = resetChecksumFile(fs, directory, manifestName); err != nil {
			return nil, err
		}
	}
	file, err := fs.OpenReadWrite(fs.PathJoin(directory, checksumFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	d := &database{checksums: &checksumFile{file: file, entries: entries}, lock: options.Lock}
	options.FS = checksumFS{fs, d.checksums}
	if d.DB, err = OpenPebble(databasePath, options, logger); err != nil {
		return nil, errors.Join(fmt.Errorf("open the origin database in %s: %w", directory, err), file.Close())
	}
	// Each start sets the key, so that both the tables and the WAL have it.
	if err := d.Set(hasChecksumsKey, nil, pebble.Sync); err != nil {
		return nil, errors.Join(err, d.DB.Close(), file.Close())
	}
	return d, nil
}

func (d *database) Close() error {
	return errors.Join(d.DB.Close(), d.checksums.close(), d.lock.Close())
}

// verifyDatabase compares the files with their entries. It returns no entries if a release without checksums was the last to open the database.
func verifyDatabase(directory string, options *pebble.Options, logger *slog.Logger) (_ []checksumEntry, manifestName string, _ error) {
	fs, databasePath := options.FS, options.FS.PathJoin(directory, databaseDirectory)
	description, peekErr := pebble.Peek(databasePath, fs)
	entries, err := readChecksumEntries(fs, directory)
	if err := errors.Join(peekErr, err); err != nil {
		return nil, "", err
	}
	manifestName = fs.PathBase(description.ManifestFilename)
	switch recordedName := findLastManifest(entries); {
	case recordedName == "":
		return nil, manifestName, checkPredatesChecksums(databasePath, options.Clone(), logger)
	case compareFileNumbers(recordedName, manifestName) < 0:
		return nil, manifestName, nil // Each start writes a manifest, whose entry is durable before Pebble selects it.
	}
	for _, entry := range entries {
		if entry != (checksumEntry{}) {
			err = errors.Join(err, entry.verifyFile(fs, databasePath))
		}
	}
	return entries, manifestName, err
}

func findLastManifest(entries []checksumEntry) (lastName string) {
	for _, entry := range entries {
		if name := entry.getName(); strings.HasPrefix(name, manifestPrefix) && compareFileNumbers(lastName, name) < 0 {
			lastName = name
		}
	}
	return lastName
}

// compareFileNumbers orders names that differ only in a decimal number.
func compareFileNumbers(first, second string) int {
	return cmp.Or(cmp.Compare(len(first), len(second)), cmp.Compare(first, second))
}

// checkPredatesChecksums returns nil if the database has a descriptor, and has never had a checksum file.
func checkPredatesChecksums(databasePath string, options *pebble.Options, logger *slog.Logger) error {
	options.ReadOnly = true
	db, err := OpenPebble(databasePath, options, logger)
	if err != nil {
		return err
	}
	hasChecksums, keyErr := readValue(db, hasChecksumsKey)
	encodedDescriptor, descriptorErr := readValue(db, descriptorKey)
	switch err := errors.Join(keyErr, descriptorErr, db.Close()); {
	case err != nil:
		return err
	case hasChecksums != nil:
		return fmt.Errorf("%s is missing or empty", checksumFileName)
	case encodedDescriptor == nil:
		return errors.New("it has no descriptor")
	default:
		return nil
	}
}
