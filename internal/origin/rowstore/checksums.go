package rowstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	iofs "io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// checksumFileName sorts before databaseDirectory, so that a copy in name order writes it first.
	checksumFileName = "checksums-v1"
	// checksumEntryBytes divides a disk sector, so that a power loss tears no entry.
	checksumEntryBytes = 64
	// checksumPageBytes is the unit in which the file grows.
	checksumPageBytes = 4096
	entriesPerPage    = checksumPageBytes / checksumEntryBytes
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// checksumEntry describes the synced prefix of a file. An unused entry is zero.
type checksumEntry struct {
	Name      [checksumEntryBytes - 12]byte
	ByteCount int64
	CRC       uint32
}

func newChecksumEntry(name string) (entry checksumEntry) {
	copy(entry.Name[:], name)
	return entry
}

func (e *checksumEntry) getName() string { return string(bytes.TrimRight(e.Name[:], "\x00")) }

// verifyFile returns an error unless the entry's file starts with the synced bytes.
func (e *checksumEntry) verifyFile(fs vfs.FS, databasePath string) error {
	file, err := fs.Open(fs.PathJoin(databasePath, e.getName()))
	if errors.Is(err, iofs.ErrNotExist) && isWAL(e.getName()) && e.ByteCount == 0 {
		return nil // The entry of a WAL precedes its file.
	}
	if err != nil {
		return err
	}
	defer file.Close()
	hash := crc32.New(crcTable)
	switch byteCount, err := io.CopyN(hash, file, e.ByteCount); {
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%s has %d bytes, expected at least %d", e.getName(), byteCount, e.ByteCount)
	case err == nil && hash.Sum32() != e.CRC:
		return fmt.Errorf("the first %d bytes of %s have the CRC %08x, expected %08x", e.ByteCount, e.getName(), hash.Sum32(), e.CRC)
	default:
		return err
	}
}

// readChecksumEntries returns no entries if directory has no checksum file.
func readChecksumEntries(fs vfs.FS, directory string) ([]checksumEntry, error) {
	content, err := readOptionalFile(fs, directory, checksumFileName)
	if err != nil {
		return nil, err
	}
	if len(content)%checksumPageBytes != 0 {
		return nil, fmt.Errorf("%s has %d bytes, expected a multiple of %d", checksumFileName, len(content), checksumPageBytes)
	}
	entries := make([]checksumEntry, len(content)/checksumEntryBytes)
	return entries, binary.Read(bytes.NewReader(content), binary.BigEndian, entries)
}

// checksumFile is an array of entries that are overwritten in place. An entry is written after the sync that
// it describes, so a crash can only leave one that covers too few bytes. It is safe for concurrent use.
type checksumFile struct {
	file    vfs.File
	mutex   sync.Mutex // guards entries
	entries []checksumEntry
}

// createChecksumFile atomically replaces the file with one that has usedEntries, and opens it.
func createChecksumFile(fs vfs.FS, directory string, usedEntries []checksumEntry) (*checksumFile, error) {
	entries, filePath := make([]checksumEntry, (len(usedEntries)/entriesPerPage+1)*entriesPerPage), fs.PathJoin(directory, checksumFileName)
	copy(entries, usedEntries)
	content, err := binary.Append(nil, binary.BigEndian, entries)
	if err == nil {
		err = writeFileAtomically(fs, directory, checksumFileName, content)
	}
	if err != nil {
		return nil, err
	}
	file, err := fs.OpenReadWrite(filePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &checksumFile{file: file, entries: entries}, nil
}

// setEntry syncs only the first entry of a file, so that a commit still takes one sync.
func (c *checksumFile) setEntry(entry checksumEntry) error {
	if isReplaced, err := c.replaceEntry(entry, entry); isReplaced {
		return err
	}
	for {
		if isReplaced, err := c.replaceEntry(checksumEntry{}, entry); isReplaced {
			return errors.Join(err, c.file.SyncData())
		}
		if err := c.appendPage(); err != nil {
			return err
		}
	}
}

// removeEntry durably removes the entry of the file name, if it has one.
func (c *checksumFile) removeEntry(name string) error {
	if isReplaced, err := c.replaceEntry(newChecksumEntry(name), checksumEntry{}); !isReplaced || err != nil {
		return err
	}
	return c.file.SyncData()
}

// replaceEntry overwrites the first entry that has the name of previous.
func (c *checksumFile) replaceEntry(previous, next checksumEntry) (isReplaced bool, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.entries, func(entry checksumEntry) bool { return entry.Name == previous.Name })
	if index < 0 {
		return false, nil
	}
	err := binary.Write(io.NewOffsetWriter(c.file, int64(index*checksumEntryBytes)), binary.BigEndian, &next)
	if err == nil {
		c.entries[index] = next
	}
	return true, err
}

func (c *checksumFile) appendPage() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.file.WriteAt(make([]byte, checksumPageBytes), int64(len(c.entries)*checksumEntryBytes))
	if err == nil {
		c.entries = append(c.entries, make([]checksumEntry, entriesPerPage)...)
	}
	return err
}

func (c *checksumFile) close() error { return errors.Join(c.file.SyncData(), c.file.Close()) }
