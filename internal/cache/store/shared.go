package store

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// getFileBytes returns the size of a segment in a shared file: its metadata, then its pages and
// the guard, each aligned to a huge page. The file thus ends in bytes that the Store never writes.
func (g *geometry) getFileBytes() int {
	return roundUp(g.getMetadataBytes(), hugePageBytes) + roundUp(g.pageCount<<g.pageShift+guardBytes, hugePageBytes)
}

// mapFile replaces the anonymous memory of metadata and g.data with that of file from offset on.
func (g *geometry) mapFile(file *os.File, offset int, metadata []byte) error {
	if err := mapShared(metadata, file, offset); err != nil {
		return err
	}
	return mapShared(g.data, file, offset+roundUp(len(metadata), hugePageBytes))
}

func mapShared(memory []byte, file *os.File, offset int) error {
	_, err := unix.MmapPtr(int(file.Fd()), int64(offset), unsafe.Pointer(&memory[0]), uintptr(len(memory)),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	return err
}

// collapseTouchedPages gives shared memory the huge pages that anonymous memory gets from its
// page faults: each one that is in use, lies within the grant and follows the small prefix.
func (a *arena) collapseTouchedPages() {
	if !a.isShared {
		return
	}
	end := a.getCollapsibleBytes()
	for start := max(a.collapsedBytes, a.smallPrefixBytes); start < end; start += hugePageBytes {
		_ = collapseHugePage(a.data[start : start+hugePageBytes]) // Without a free huge page, the memory stays in small ones.
	}
	a.collapsedBytes = min(max(a.collapsedBytes, end), a.grantedPageCount<<a.pageShift/hugePageBytes*hugePageBytes)
}

func (a *arena) getCollapsibleBytes() int {
	return min(roundUp(a.touchedPageCount<<a.pageShift, hugePageBytes), a.grantedPageCount<<a.pageShift/hugePageBytes*hugePageBytes)
}
