package persist

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/keyspace"
)

// A sealed memory file has, after the store's bytes: a Handover and its partitions in gob
// encoding, then the token, the offset of the Handover (8 bytes) and sealMagic.
const (
	// sealMagic changes with the meaning of any field of Handover.
	sealMagic  = "lodestar-seal-v1"
	tokenBytes = 16
	sealBytes  = tokenBytes + 8 + len(sealMagic)
	// tokenFileName holds the token of the one memory file that continues the snapshots in its directory. An installed export replaces both.
	tokenFileName = "memory-token-v1"
)

// Handover describes the memory that a process leaves to the next.
type Handover struct {
	// Owner identifies the node.
	Owner          string
	Image          *store.Image
	PartitionCount int
}

// KeptPartition is what a snapshot has besides its entries.
type KeptPartition struct {
	ID keyspace.Partition
	// Offset is that from which the log must be replayed over the entries (I4).
	Offset     keyspace.Offset
	IsComplete bool
	Filter     []byte
	Changes    *ChangeState
}

// SealMemory makes file, which no process maps, adoptable once, by a process with this snapshot directory. It calls
// getPartition with each index below handover.PartitionCount, so that it holds one encoded filter at a time.
func SealMemory(file *os.File, fs vfs.FS, directory string, handover Handover, getPartition func(index int) KeptPartition) error {
	token := make([]byte, tokenBytes)
	_, _ = rand.Read(token) // It never fails.
	if err := writeToken(fs, directory, token); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	output := bufio.NewWriter(io.NewOffsetWriter(file, info.Size()))
	encoder := gob.NewEncoder(output)
	err = encoder.Encode(handover)
	for index := 0; index < handover.PartitionCount && err == nil; index++ {
		err = encoder.Encode(getPartition(index))
	}
	if err != nil {
		return err
	}
	_, _ = output.Write(append(binary.LittleEndian.AppendUint64(token, uint64(info.Size())), sealMagic...)) // Flush reports the error.
	if err := output.Flush(); err != nil {
		return err
	}
	return setLock(file, unix.F_UNLCK)
}

// writeToken does not sync, because the memory does not outlive the kernel either.
func writeToken(fs vfs.FS, directory string, token []byte) error {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := fs.Create(fs.PathJoin(directory, tokenFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(token)) // A vfs.File may modify its argument.
	return errors.Join(err, file.Close())
}

func readToken(fs vfs.FS, directory string) ([]byte, error) {
	file, err := fs.Open(fs.PathJoin(directory, tokenFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, tokenBytes+1))
}

// ClaimMemory removes the seal of file, and returns what SealMemory saved. The store changes only a file without
// a seal, so memory that is in use, or whose process has crashed, cannot be claimed.
func ClaimMemory(file *os.File, fs vfs.FS, directory, owner string) (*store.Image, []KeptPartition, error) {
	// Two processes with one descriptor could otherwise both read the seal before either removes it.
	if err := setLock(file, unix.F_WRLCK); err != nil {
		return nil, nil, fmt.Errorf("another process uses the memory: %w", err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	seal := make([]byte, sealBytes)
	if _, err := file.ReadAt(seal, info.Size()-int64(sealBytes)); err != nil || string(seal[tokenBytes+8:]) != sealMagic {
		return nil, nil, fmt.Errorf("the memory does not end in %q: its process has not stopped cleanly, or is of another release", sealMagic)
	}
	token, err := readToken(fs, directory)
	if err != nil {
		return nil, nil, fmt.Errorf("the snapshot directory was emptied or replaced: %w", err)
	}
	if string(token) != string(seal[:tokenBytes]) {
		return nil, nil, fmt.Errorf("%s is %x, expected %x: the memory belongs to another data directory or run", tokenFileName, token, seal[:tokenBytes])
	}
	offset := int64(binary.LittleEndian.Uint64(seal[tokenBytes:]))
	handover, partitions, err := decodeHandover(io.NewSectionReader(file, offset, info.Size()-offset))
	if err != nil {
		return nil, nil, fmt.Errorf("decode the memory's description: %w", err)
	}
	if handover.Owner != owner {
		return nil, nil, fmt.Errorf("the memory belongs to %s, expected %s", handover.Owner, owner)
	}
	return handover.Image, partitions, file.Truncate(offset)
}

func decodeHandover(input io.Reader) (handover Handover, partitions []KeptPartition, err error) {
	decoder := gob.NewDecoder(input)
	err = decoder.Decode(&handover)
	for index := 0; index < handover.PartitionCount && err == nil; index++ {
		partitions = append(partitions, KeptPartition{})
		err = decoder.Decode(&partitions[index])
	}
	return handover, partitions, err
}

// setLock changes a POSIX lock, which belongs to the process. All holders of one descriptor would share a flock.
func setLock(file *os.File, lockType int16) error {
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType})
}
