package codepages

import (
	"debug/elf"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// entryAddressKey is AT_ENTRY, the key of the program's entry address in the auxiliary vector.
const entryAddressKey = 9

// Release unmaps the resident pages of the executable's read-only segments.
// The kernel maps a page again from the page cache when the process next uses it.
//
// It splits them into mappings of mappingBytes. A page fault can map a whole folio
// of the page cache, which has up to 2 MiB, but only within one mapping.
func Release(mappingBytes uintptr) error {
	file, err := elf.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	vector, err := unix.Auxv()
	if err != nil {
		return err
	}
	entryIndex := slices.IndexFunc(vector, func(pair [2]uintptr) bool { return pair[0] == entryAddressKey })
	loadOffset := vector[entryIndex][1] - uintptr(file.Entry)
	for _, segment := range file.Progs {
		if segment.Type != elf.PT_LOAD || segment.Flags&elf.PF_W != 0 {
			continue
		}
		start := loadOffset + uintptr(segment.Vaddr)
		if err := releaseRange(start, start+uintptr(segment.Filesz), mappingBytes); err != nil {
			return err
		}
	}
	return nil
}

// releaseRange splits the aligned part of [start, end) into mappings of mappingBytes, and unmaps their pages.
func releaseRange(start, end, mappingBytes uintptr) error {
	// The kernel merges adjacent mappings unless their access patterns differ.
	accessPatterns := [2]uintptr{unix.MADV_NORMAL, unix.MADV_RANDOM}
	for index := (start + mappingBytes - 1) / mappingBytes; index < end/mappingBytes; index++ {
		for _, advice := range []uintptr{accessPatterns[index%2], unix.MADV_DONTNEED} {
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, index*mappingBytes, mappingBytes, advice); errno != 0 {
				return fmt.Errorf("madvise(%#x, %d, %d): %w", index*mappingBytes, mappingBytes, advice, errno)
			}
		}
	}
	return nil
}
