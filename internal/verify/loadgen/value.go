package loadgen

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

// writeIDBytes is the size of the unique prefix of each written value, and so
// the size of the smallest one.
const writeIDBytes = 8

// newValue returns an incompressible value that no other write has, so that a
// read identifies the write that it saw. A size of 0 selects the key's usual size.
func (g *Generator) newValue(key history.Key, size int) []byte {
	if size == 0 {
		size = g.options.Dataset.GetValueSize(key.FamilyIndex())
		if mix := g.mix.Load(); mix.isLarge(key) {
			size = mix.LargeValueBytes
		}
	}
	return appendWrittenValue(nil, key, history.Key(g.lastWriteID.Add(1)).Hash(), max(size, writeIDBytes))
}

// appendWrittenValue appends prefix, and then bytes that depend on all the
// arguments. A reader can thus check a value without knowing its write.
func appendWrittenValue(destination []byte, key history.Key, prefix uint64, size int) []byte {
	end := len(destination) + size
	destination = binary.LittleEndian.AppendUint64(slices.Grow(destination, size+7), prefix)
	var filler rand.PCG
	for filler.Seed(prefix+uint64(size), key.Hash()); len(destination) < end; {
		destination = binary.LittleEndian.AppendUint64(destination, filler.Uint64())
	}
	return destination[:end]
}

// ReplyCheck counts the answers to reads whose bytes a generator with Options.Sample has checked.
type ReplyCheck struct {
	CheckedCount, WrongCount int64
	// FirstWrong describes the first wrong answer, if there is one.
	FirstWrong string
}

// replyChecker checks that each answer holds its key's base value or a value that
// was written to its key. Which write belongs to a version is the checker's part.
type replyChecker struct {
	checkedCount atomic.Int64
	mutex        sync.Mutex // guards wrong
	wrong        ReplyCheck
}

// GetReplyCheck returns the result of the checks so far.
func (g *Generator) GetReplyCheck() ReplyCheck {
	g.replies.mutex.Lock()
	defer g.replies.mutex.Unlock()
	check := g.replies.wrong
	check.CheckedCount = g.replies.checkedCount.Load()
	return check
}

// checkReply checks an answered read if the history keeps only a sample, and returns the number of reads that it checked.
func (g *Generator) checkReply(read *history.Operation, value []byte) (checkedCount int64) {
	if g.options.Sample == nil || read.Kind.IsWrite() || !read.HasVersion() {
		return 0
	}
	var buffer [320]byte
	if !g.isPossibleValue(read, value, buffer[:0]) {
		g.replies.mutex.Lock()
		defer g.replies.mutex.Unlock()
		g.replies.wrong.WrongCount++
		g.replies.wrong.FirstWrong = cmp.Or(g.replies.wrong.FirstWrong, g.history.FormatOperation(read))
	}
	return 1
}

func (g *Generator) isPossibleValue(read *history.Operation, value, buffer []byte) bool {
	isBase, isAbsent := read.Key.Item() < g.options.Dataset.Items, read.Digest == history.Absent
	switch {
	case read.Version == 0:
		return !isBase && isAbsent
	case isBase && read.Version == dataset.BaseVersion:
		key := read.Key.Append(buffer)
		return !isAbsent && bytes.Equal(value, g.options.Dataset.AppendFamilyValue(key[len(key):], read.Key.FamilyIndex(), key))
	case isAbsent:
		return !isBase || g.mix.Load().DeleteShare > 0
	default:
		return len(value) >= max(writeIDBytes, min(g.options.Dataset.GetValueSize(read.Key.FamilyIndex()), 2*writeIDBytes)) &&
			bytes.Equal(value, appendWrittenValue(buffer, read.Key, binary.LittleEndian.Uint64(value), len(value)))
	}
}
