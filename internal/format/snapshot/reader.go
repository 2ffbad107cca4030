package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// Reader reads one partition's file. It is not safe for concurrent use.
type Reader struct {
	Header Header
	// Filter is the encoded existence filter, or nil if the file has none.
	Filter []byte
	// Changes is the start of the snapshot's change file.
	Changes ChangeFile

	frameReader
	path string
	err  error // the final result of ReadBlock
}

// frameReader is a position in a file, after the frame with checksum.
type frameReader struct {
	file     vfs.File
	position int64
	checksum uint64
}

// Open opens the file of partition and verifies its header and filter. The
// error matches fs.ErrNotExist if there is no file, and ErrCorrupt if it is invalid.
func Open(fs vfs.FS, directory string, partition keyspace.Partition) (*Reader, error) {
	path := getPath(fs, directory, partition)
	file, err := fs.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open snapshot of partition %d: %w", partition, err)
	}
	reader := &Reader{path: path, frameReader: frameReader{file: file}, Changes: newChangeFile(fs, directory, partition, 0)}
	if err := reader.readMetadata(partition); err != nil {
		return nil, errors.Join(reader.wrapCorruption(err), file.Close())
	}
	return reader, nil
}

func (r *Reader) readMetadata(partition keyspace.Partition) error {
	var preamble [preambleBytes]byte
	if err := r.readFull(preamble[:]); err != nil {
		return err
	}
	if string(preamble[:len(magic)]) != magic {
		return fmt.Errorf("magic is %q, expected %q", preamble[:len(magic)], magic)
	}
	version := binary.LittleEndian.Uint32(preamble[len(magic):])
	if version != plainFormatVersion && version != rankedFormatVersion {
		return fmt.Errorf("format version is %d, expected %d or %d", version, plainFormatVersion, rankedFormatVersion)
	}
	r.Header.HasFrequencies = version == rankedFormatVersion
	_, header, err := r.readFrame(nil, frameHeader)
	if err != nil {
		return err
	}
	if err := wire.Decode(header, &r.Header); err != nil {
		return err
	}
	if r.Header.Partition != partition {
		return fmt.Errorf("header names partition %d, expected %d", r.Header.Partition, partition)
	}
	r.Changes.checksum = r.checksum
	_, r.Filter, err = r.readFrame(nil, frameFilter)
	for frame := r.Filter; err == nil && len(frame) == MaxBlockBytes; r.Filter = append(r.Filter, frame...) {
		_, frame, err = r.readFrame(nil, frameFilter)
	}
	return err
}

// ReadBlock returns the next verified block, in buffer if its capacity
// suffices. It returns io.EOF only after a valid trailer. Any other error
// matches ErrCorrupt. Later calls repeat the error.
func (r *Reader) ReadBlock(buffer []byte) ([]byte, error) {
	if r.err != nil {
		return nil, r.err
	}
	kind, block, err := r.readFrame(buffer, frameBlock, frameTrailer)
	if err == nil && kind == frameBlock {
		return block, nil
	}
	if err == nil {
		err = r.checkEndOfFile()
	}
	r.err = io.EOF
	if err != nil {
		r.err = r.wrapCorruption(err)
	}
	return nil, r.err
}

func (r *frameReader) readFrame(buffer []byte, expectedKinds ...frameKind) (frameKind, []byte, error) {
	var header [frameHeaderBytes]byte
	if err := r.readFull(header[:]); err != nil {
		return 0, nil, err
	}
	kind, size, checksum := frameKind(header[0]), int(binary.LittleEndian.Uint32(header[1:])), binary.LittleEndian.Uint64(header[5:])
	if !slices.Contains(expectedKinds, kind) {
		return 0, nil, fmt.Errorf("unexpected frame kind %d", kind)
	}
	if size > MaxBlockBytes {
		return 0, nil, fmt.Errorf("frame size is %d, expected at most %d", size, MaxBlockBytes)
	}
	payload := slices.Grow(buffer[:0], size)[:size]
	if err := r.readFull(payload); err != nil {
		return 0, nil, err
	}
	if r.checksum = computeChecksum(r.checksum, kind, payload); r.checksum != checksum {
		return 0, nil, fmt.Errorf("frame checksum is %016x, expected %016x", r.checksum, checksum)
	}
	return kind, payload, nil
}

// readFull never returns io.EOF, which callers would mistake for a valid end.
func (r *frameReader) readFull(buffer []byte) error {
	size, err := io.ReadFull(io.NewSectionReader(r.file, r.position, int64(len(buffer))), buffer)
	r.position += int64(size)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (r *Reader) checkEndOfFile() error {
	info, err := r.file.Stat()
	if err == nil && info.Size() != r.position {
		err = fmt.Errorf("%d bytes follow the trailer", info.Size()-r.position)
	}
	return err
}

func (r *Reader) wrapCorruption(cause error) error {
	return fmt.Errorf("%w: %s at byte %d: %w", ErrCorrupt, r.path, r.position, cause)
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }
