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
}

func (fs checksumFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return fs.wrapFile(name, file)
}

func (fs checksumFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.checksums.removeEntry(fs.PathBase(oldName)); err != nil {
		return nil, err
	}
	file, err := fs.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	return fs.wrapFile(newName, file)
}

func (fs checksumFS) Remove(name string) error {
	if err := fs.checksums.removeEntry(fs.PathBase(name)); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

func (fs checksumFS) Unwrap() vfs.FS { return fs.FS }

func (fs checksumFS) wrapFile(name string, file vfs.File) (vfs.File, error) {
	baseName := fs.PathBase(name)
	if !strings.HasSuffix(baseName, ".log") && !strings.Contains(baseName, manifestPrefix) {
		return file, nil
	}
	err := syncDirectory(fs.FS, fs.PathDir(name)) // The name must be durable before an entry requires it.
	if err == nil {
		err = fs.checksums.setEntry(newChecksumEntry(baseName))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &checksumWriter{File: file, checksums: fs.checksums, written: newChecksumEntry(baseName)}, nil
}

// checksumWriter is a file that Pebble writes sequentially, from one goroutine at a time.
type checksumWriter struct {
	vfs.File
	checksums *checksumFile
	written   checksumEntry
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
	return w.checksums.setEntry(w.written)
}
