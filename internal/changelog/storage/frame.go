package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"example.com/lodestar/internal/format/wire"
)

const (
	// formatVersion is the version of the checkpoint, segment and command formats.
	formatVersion = 1
	// epochFormatVersion is that of the checkpoint of a log that has held a CommandClaim or a spare.
	epochFormatVersion = 2
	// commitFormatVersion is that of the checkpoint of a log that has held a replicated commit.
	commitFormatVersion = 3
	// frameHeaderBytes is the size of a frame's body length and checksum.
	frameHeaderBytes = 8
	maxFrameBytes    = 2 * wire.MaxFrameBytes
)

// errCorrupt marks stored data that is damaged, as opposed to an I/O error.
var errCorrupt = errors.New("corrupt data")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// appendFrame appends the unit of all files: body length, CRC-32C of the body, body.
func appendFrame(destination []byte, body wire.Coder) []byte {
	start := len(destination)
	destination = wire.Append(append(destination, make([]byte, frameHeaderBytes)...), body)
	encoded := destination[start+frameHeaderBytes:]
	binary.LittleEndian.PutUint32(destination[start:], uint32(len(encoded)))
	binary.LittleEndian.PutUint32(destination[start+4:], crc32.Checksum(encoded, checksumTable))
	return destination
}

// getFrameSize returns the size, header included, of the frame that data starts with.
func getFrameSize(data []byte) (int, error) {
	if len(data) < frameHeaderBytes {
		return 0, fmt.Errorf("%w: frame header has %d bytes, expected %d", errCorrupt, len(data), frameHeaderBytes)
	}
	bodySize := binary.LittleEndian.Uint32(data)
	if bodySize == 0 || bodySize > maxFrameBytes {
		return 0, fmt.Errorf("%w: frame size is %d, expected 1 to %d", errCorrupt, bodySize, maxFrameBytes)
	}
	return frameHeaderBytes + int(bodySize), nil
}

// verifyFrame checks that data is exactly one intact frame, and returns its body.
func verifyFrame(data []byte) ([]byte, error) {
	size, err := getFrameSize(data)
	if err != nil {
		return nil, err
	}
	if size != len(data) {
		return nil, fmt.Errorf("%w: frame has %d bytes, expected %d", errCorrupt, len(data), size)
	}
	body := data[frameHeaderBytes:]
	if checksum, expected := crc32.Checksum(body, checksumTable), binary.LittleEndian.Uint32(data[4:]); checksum != expected {
		return nil, fmt.Errorf("%w: frame checksum is %08x, expected %08x", errCorrupt, checksum, expected)
	}
	return body, nil
}

// decodeFrame verifies a frame and decodes its body. The byte slices in value alias data.
func decodeFrame(data []byte, value wire.Coder) error {
	body, err := verifyFrame(data)
	if err != nil {
		return err
	}
	if err := wire.Decode(body, value); err != nil {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return nil
}
