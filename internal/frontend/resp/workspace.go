package resp

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

const (
	// batchKeyCount is the key count at which a batch of reads is executed.
	batchKeyCount = 128
	// workspaceBytes covers a workspace's slices and its reader.
	workspaceBytes = 192 << 10
	// maxCopiedBytes of values are copied in one turn. One command can name 4 GiB of values.
	maxCopiedBytes = 2 << 20
	// From largeValueBytes up, a second copy of a value costs more than its
	// lookup gains from being in a batch.
	largeValueBytes = 32 << 10
)

// workspace is the scratch memory of one call of executeCommands.
type workspace struct {
	// keys holds the keys of batch, followed by the arguments of the command being parsed.
	keys   [][]byte
	batch  []batchedRead
	lookup localLookup
}

// batchedRead is a parsed read command whose keys are in workspace.keys.
type batchedRead struct {
	definition *command
	minVersion keyspace.Version
	keyCount   int
	size       int
}

func newWorkspace(reader frontend.LocalReader) *workspace {
	directReader, _ := reader.(frontend.DirectReader)
	return &workspace{
		keys:   make([][]byte, 0, batchKeyCount+keyspace.MaxKeysPerCommand),
		batch:  make([]batchedRead, 0, batchKeyCount),
		lookup: localLookup{reader: reader, directReader: directReader},
	}
}

// localLookup iterates over the local results of a list of keys, with as few ReadLocal calls as possible.
type localLookup struct {
	reader frontend.LocalReader
	// directReader is reader, or nil if that is no frontend.DirectReader.
	directReader frontend.DirectReader
	receivedAt   clock.Instant
	// keys[readCount:] follow the keys of results[index:count].
	keys                    [][]byte
	readCount, index, count int
	// results[:usedCount] may refer to values.
	usedCount int
	// copiedBytes is the size of the values read in this turn.
	copiedBytes int
	// lastValueBytes is the size of the last value read, and predicts the next.
	lastValueBytes int
	results        [2 * batchKeyCount]frontend.Result
	duplicates     frontend.DuplicateIndex
}

func (l *localLookup) reset(receivedAt clock.Instant, keys [][]byte) {
	l.receivedAt, l.keys, l.readCount, l.index, l.count = receivedAt, keys, 0, 0, 0
}

// releaseValues ends a round. A result would keep a gateway's copy allocated after its eviction.
func (l *localLookup) releaseValues() {
	for index := range l.usedCount {
		l.results[index].Value = nil
	}
	l.usedCount = 0
}

// seek skips to keys[keyIndex], which must not precede the current key.
func (l *localLookup) seek(keyIndex int) {
	l.index = l.count - max(l.readCount-keyIndex, 0)
	l.readCount = max(l.readCount, keyIndex)
}

// peekResult returns the current key's result, which is valid until the call after advance.
func (l *localLookup) peekResult() *frontend.Result { return &l.peekResults(1)[0] }

// peekResults returns the results of the current key and of up to maxCount-1 later ones.
func (l *localLookup) peekResults(maxCount int) []frontend.Result {
	if l.index == l.count {
		l.readKeys()
	}
	return l.results[l.index:min(l.index+maxCount, l.count)]
}

// isExhausted reports whether the next peekResult would copy past maxCopiedBytes.
func (l *localLookup) isExhausted() bool {
	return l.index == l.count && l.copiedBytes >= maxCopiedBytes
}

func (l *localLookup) advance() { l.index++ }

func (l *localLookup) readKeys() {
	keys := l.keys[l.readCount:min(len(l.keys), l.readCount+len(l.results))]
	l.index, l.count = 0, l.reader.ReadLocal(l.receivedAt, keys, l.results[:])
	l.readCount, l.usedCount = l.readCount+l.count, max(l.usedCount, l.count)
	for index := range l.count {
		l.copiedBytes += len(l.results[index].Value)
	}
	l.lastValueBytes = len(l.results[l.count-1].Value)
	l.duplicates.ReconcileHits(keys, l.results[:l.count])
}

// expectsLargeValue reports whether peekResultInto may replace the next peekResult, and is likely to gain.
func (l *localLookup) expectsLargeValue() bool {
	return l.lastValueBytes >= largeValueBytes && l.index == l.count && l.directReader != nil && !l.isExhausted()
}

// peekResultInto is peekResult, except that the value may be in destination.
func (l *localLookup) peekResultInto(destination []byte) *frontend.Result {
	result := &l.results[0]
	*result = l.directReader.ReadLocalInto(l.receivedAt, l.keys[l.readCount], destination)
	l.index, l.count, l.lastValueBytes = 0, 1, len(result.Value)
	l.readCount, l.usedCount = l.readCount+1, max(l.usedCount, 1)
	l.copiedBytes += len(result.Value)
	return result
}
