package store

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const sharedFileName = "lodestar-store"

// CreateSharedFile returns an empty file in memory for Options.File. It has no path and no size limit,
// and the kernel frees it with its last descriptor.
func CreateSharedFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate(sharedFileName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("memfd_create: %w", err)
	}
	return os.NewFile(uintptr(descriptor), sharedFileName), nil
}

// CheckSharedHugePages returns an error if the kernel gives shared memory no huge pages, which would make hits slower.
func CheckSharedHugePages() error {
	file, err := CreateSharedFile()
	if err != nil {
		return err
	}
	defer file.Close()
	mapping, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_NONE, mappingFlags)
	if err != nil {
		return err
	}
	memory := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageBytes:][:hugePageBytes]
	if err = errors.Join(file.Truncate(hugePageBytes), mapShared(memory, file, 0)); err == nil {
		// The other errors are a momentary lack of a huge page.
		if collapseErr := collapseHugePage(memory); errors.Is(collapseErr, unix.EINVAL) {
			err = fmt.Errorf("MADV_COLLAPSE of shared memory: %w, expected Linux 6.1 or later with transparent huge pages", collapseErr)
		}
	}
	return errors.Join(err, unix.Munmap(mapping))
}

// collapseHugePage makes an aligned range of shared memory one huge page, without changing it. MADV_HUGEPAGE
// would do nothing, because shmem_enabled is "never" by default. The kernel refuses a range without any page.
func collapseHugePage(memory []byte) error {
	populateMemory(memory[:os.Getpagesize()])
	return unix.Madvise(memory, unix.MADV_COLLAPSE)
}

// discardMemory returns memory to the kernel, after which it reads as zeros.
func discardMemory(memory []byte, isShared bool) {
	advice := unix.MADV_DONTNEED
	if isShared {
		advice = unix.MADV_REMOVE
	}
	_ = unix.Madvise(memory, advice)
}
