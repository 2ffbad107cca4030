package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
)

// writebackBytes is how often a file's writeback starts. Writing a whole file back
// in Commit would take the core of a small machine for tens of milliseconds.
const writebackBytes = 512 << 10

// Writer writes one partition's file. It is not safe for concurrent use, and a
// directory must have at most one Writer per partition at a time.
type Writer struct {
	// Changes is the start of the snapshot's change file. It is usable after Commit.
	Changes ChangeFile

	fs              vfs.FS
	directory, path string
	file            vfs.File // nil after Commit or Abort
	checksum        uint64
	pending         []byte // owned, because vfs.File.Write may modify its argument
	err             error  // the first failure; it prevents Commit
}

// Create starts a file for header.Partition, creating directory if necessary.
// filter is an encoded existence filter, or empty. The partition's previous
// file stays readable until Commit.
func Create(fs vfs.FS, directory string, header Header, filter []byte) (*Writer, error) {
	if err := createDirectory(fs, directory); err != nil {
		return nil, fmt.Errorf("create snapshot directory %s: %w", directory, err)
	}
	path := getPath(fs, directory, header.Partition)
	file, err := fs.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("create snapshot %s: %w", path, err)
	}
	writer := &Writer{
		fs: fs, directory: directory, path: path, file: vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes}),
		pending: binary.LittleEndian.AppendUint32([]byte(magic), header.getFormatVersion()),
	}
	err = writer.writeFrame(frameHeader, wire.Append(nil, &header))
	if err == nil {
		writer.Changes = newChangeFile(fs, directory, header.Partition, writer.checksum)
		err = writer.writeFilter(filter)
	}
	if err != nil {
		writer.Abort()
		return nil, err
	}
	return writer, nil
}

// writeFilter ends filter with a frame of less than MaxBlockBytes.
func (w *Writer) writeFilter(filter []byte) error {
	for ; len(filter) >= MaxBlockBytes; filter = filter[MaxBlockBytes:] {
		if err := w.writeFrame(frameFilter, filter[:MaxBlockBytes]); err != nil {
			return err
		}
	}
	return w.writeFrame(frameFilter, filter)
}

// WriteBlock appends a wire.AppendEntry sequence of at most MaxBlockBytes. An
// empty sequence writes nothing. After an error, Commit fails.
func (w *Writer) WriteBlock(entries []byte) error {
	if len(entries) == 0 {
		return w.err
	}
	return w.writeFrame(frameBlock, entries)
}

func (w *Writer) writeFrame(kind frameKind, payload []byte) error {
	if w.err != nil {
		return w.err
	}
	if len(payload) > MaxBlockBytes {
		return w.recordError(fmt.Errorf("payload has %d bytes, expected at most %d", len(payload), MaxBlockBytes))
	}
	frame := appendFrame(w.pending, &w.checksum, kind, payload)
	w.pending = frame[:0]
	if _, err := w.file.Write(frame); err != nil {
		return w.recordError(err)
	}
	return nil
}

func (w *Writer) recordError(err error) error {
	w.err = fmt.Errorf("write snapshot %s: %w", w.path, err)
	return w.err
}

// Commit durably and atomically replaces the partition's file, and removes its
// change file. It releases the Writer's resources, also when it fails.
func (w *Writer) Commit() error {
	if err := w.writeFrame(frameTrailer, nil); err != nil {
		w.Abort()
		return err
	}
	err := errors.Join(w.file.Sync(), w.closeFile())
	if err == nil {
		// The previous snapshot may have had the same header.
		_, err = removeIfPresent(w.fs, w.Changes.path)
	}
	if err == nil {
		err = w.fs.Rename(w.path+temporarySuffix, w.path)
	}
	if err != nil {
		w.removeTemporaryFile()
		return w.recordError(err)
	}
	if err := syncDirectory(w.fs, w.directory); err != nil {
		return w.recordError(err)
	}
	return nil
}

// Abort discards the unfinished file. It does nothing after Commit or Abort.
func (w *Writer) Abort() {
	if w.file != nil {
		_ = w.closeFile() // the content is discarded
		w.removeTemporaryFile()
	}
}

func (w *Writer) closeFile() error {
	file := w.file
	w.file = nil
	if w.err == nil {
		_ = w.recordError(os.ErrClosed) // for later calls
	}
	return file.Close()
}

// removeTemporaryFile ignores failure: the next Create replaces the file.
func (w *Writer) removeTemporaryFile() { _ = w.fs.Remove(w.path + temporarySuffix) }
