package origin

import (
	"fmt"
	"sync/atomic"
)

const (
	// maxReadBytes bounds the values of the unanswered reads, in each size class (I9).
	maxReadBytes = 64 << 20
	// maxSmallValueBytes divides the size classes, so that large values cannot cause the refusal of small ones.
	maxSmallValueBytes = 4 << 10
)

// ErrReadMemory is the error of a ReserveFunc.
var ErrReadMemory = fmt.Errorf("the values of the origin's unanswered reads exceed %d bytes", maxReadBytes)

// ReserveFunc reserves the memory of a value that a read has found. After an error the
// value must be dropped. Calls may overlap.
type ReserveFunc func(value []byte) error

// readMemory counts bytes of values. It is safe for concurrent use.
type readMemory struct{ smallBytes, largeBytes atomic.Int64 }

func isSmallValue(value []byte) bool { return len(value) <= maxSmallValueBytes }

func (m *readMemory) getCounter(value []byte) *atomic.Int64 {
	if isSmallValue(value) {
		return &m.smallBytes
	}
	return &m.largeBytes
}

// addValue returns the new byte count of the value's size class.
func (m *readMemory) addValue(value []byte) int64 { return m.getCounter(value).Add(int64(len(value))) }

func (m *readMemory) removeValue(value []byte) { m.getCounter(value).Add(-int64(len(value))) }

// loadRows calls load, which sets the row or the error of each of reads. Afterwards only the values of their rows remain counted.
func (m *readMemory) loadRows(reads []*read, load func(ReserveFunc)) {
	var reserved readMemory
	load(func(value []byte) error {
		if m.addValue(value) > maxReadBytes {
			m.removeValue(value)
			return ErrReadMemory
		}
		reserved.addValue(value)
		return nil
	})
	for _, current := range reads {
		if current.err != nil {
			current.row = Row{}
		}
		reserved.removeValue(current.row.Value)
	}
	m.smallBytes.Add(-reserved.smallBytes.Load())
	m.largeBytes.Add(-reserved.largeBytes.Load())
}
