package rowstore

import (
	"errors"
	"hash/crc32"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const manifestPrefix = "MANIFEST-"

// checksumFS records each sync of a WAL, a manifest or its marker. Pebble takes a missing or invalid
// end of those files for a write that a crash interrupted, and opens without it.
type checksumFS struct {
	vfs.FS
	checksums *checksumFile
	numbers   *fileNumberRecorder
}

func (fs checksumFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.numbers.recordFile(fs.PathBase(name)); err != nil {
		return nil, err
	}
	return fs.createWithEntry(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs checksumFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.checksums.removeEntry(fs.PathBase(oldName)); err != nil {
		return nil, err
	}
	return fs.createWithEntry(newName, func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs checksumFS) Remove(name string) error {
	if err := fs.checksums.removeEntry(fs.PathBase(name)); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

func (fs checksumFS) Unwrap() vfs.FS { return fs.FS }

func isWAL(name string) bool { return strings.HasSuffix(name, ".log") }

// createWithEntry records a WAL before create, so that one without an entry is from another directory. It records
// a manifest or marker afterwards, because their entries require the files.
func (fs checksumFS) createWithEntry(name string, create func() (vfs.File, error)) (vfs.File, error) {
	entry := newChecksumEntry(fs.PathBase(name))
	if isWAL(name) {
		if err := fs.checksums.setEntry(entry); err != nil {
			return nil, err
		}
	} else if !strings.Contains(fs.PathBase(name), manifestPrefix) {
		return create()
	}
	file, err := create()
	if err != nil {
		return nil, err
	}
	if err = syncDirectory(fs.FS, fs.PathDir(name)); err == nil { // The name must be durable before an entry requires it.
		err = fs.checksums.setEntry(entry)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &checksumWriter{File: file, checksums: fs.checksums, written: entry}, nil
}

// checksumWriter is a file that Pebble writes sequentially, from one goroutine at a time.
type checksumWriter struct {
	vfs.File
	checksums *checksumFile
	written   checksumEntry
	hasSynced bool
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	crc := crc32.Update(w.written.CRC, crcTable, data) // A vfs.File may modify data.
	byteCount, err := w.File.Write(data)
	if err == nil { // Pebble does not write to a file again after an error.
		w.written.ByteCount, w.written.CRC = w.written.ByteCount+int64(byteCount), crc
	}
	return byteCount, err
}

func (w *checksumWriter) Sync() error { return w.recordSync(w.File.Sync()) }

func (w *checksumWriter) SyncData() error { return w.recordSync(w.File.SyncData()) }

func (w *checksumWriter) recordSync(syncErr error) error {
	if syncErr != nil {
		return syncErr
	}
	if err := w.checksums.setEntry(w.written); err != nil || w.hasSynced || w.written.ByteCount == 0 {
		return err
	}
	// An entry of 0 bytes is trusted less, so none may describe a confirmed write.
	w.hasSynced = true
	return w.checksums.file.SyncData()
}
