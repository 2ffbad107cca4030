package store

import "golang.org/x/sys/unix"

// adviseHugePages asks for transparent huge pages, which avoid a TLB miss on
// most lookups. A kernel without them refuses, which costs only speed.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
