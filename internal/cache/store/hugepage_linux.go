package store

import "golang.org/x/sys/unix"

// adviseHugePages asks for transparent huge pages, which avoid a TLB miss on
// most lookups. A kernel without them refuses, which costs only speed.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// adviseSmallPages keeps the kernel from making released memory resident again as part of a huge page.
func adviseSmallPages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) }

// populateMemory makes memory resident without changing it. A kernel before 5.14 refuses, which costs only speed.
func populateMemory(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }
