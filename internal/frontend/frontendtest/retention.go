package frontendtest

import (
	"runtime"
	"sync"
	"testing"
	"weak"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
)

// RequireUnreachable fails the test if an object outlives one collection, which a sync.Pool's contents do.
func RequireUnreachable[T any](t testing.TB, description string, objects ...weak.Pointer[T]) {
	t.Helper()
	if len(objects) == 0 {
		t.Fatalf("%s: the object count is 0, expected at least 1", description)
	}
	runtime.GC()
	for index, object := range objects {
		if object.Value() != nil {
			t.Fatalf("%s: object %d of %d is reachable, expected it to be collected", description, index, len(objects))
		}
	}
}

// CopyingNode answers each ReadLocal with new values that it does not keep, like a gateway whose copies then expire.
type CopyingNode struct {
	frontend.Node
	mutex  sync.Mutex
	values []weak.Pointer[byte]
}

// NewLocalReader implements frontend.Node.
func (n *CopyingNode) NewLocalReader() frontend.LocalReader { return n }

// ReadLocal implements frontend.LocalReader.
func (n *CopyingNode) ReadLocal(_ clock.Instant, keys [][]byte, results []frontend.Result) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index := range keys {
		value := make([]byte, 100)
		results[index], n.values = frontend.Result{Status: frontend.StatusOK, Exists: true, Value: value}, append(n.values, weak.Make(&value[0]))
	}
	return len(keys)
}

// GetValues returns the first byte of each value that ReadLocal has returned.
func (n *CopyingNode) GetValues() []weak.Pointer[byte] {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.values
}
