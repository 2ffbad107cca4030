package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// CreateSharedFile fails: macOS has no memfd.
func CreateSharedFile() (*os.File, error) { return nil, errors.ErrUnsupported }

// CheckSharedHugePages fails: macOS has no transparent huge pages.
func CheckSharedHugePages() error { return errors.ErrUnsupported }

func collapseHugePage([]byte) error { return errors.ErrUnsupported }

func discardMemory(memory []byte, _ bool) { _ = unix.Madvise(memory, unix.MADV_DONTNEED) }
