package resp

import (
	"iter"
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
)

const (
	replyBytes = 192
	// operationBytes covers an operation, its callback and its index entry.
	operationBytes = 384
	// Replies of up to maxPooledKeyCount keys are reused, so that a page allocates nothing.
	maxPooledKeyCount = 128
	// Such a reply has storageBytesPerKey for its keys and its values of up to maxStoredValueBytes.
	storageBytesPerKey  = 192
	maxStoredValueBytes = frontend.MaxCopiedValueBytes
)

// replyPools is indexed by key count.
var replyPools [maxPooledKeyCount + 1]sync.Pool

// reply is a command's entry in the reply queue. Its bytes are encoded, then the
// results of operations.
type reply struct {
	next       *reply
	mailbox    *mailbox
	encoded    []byte
	definition *command
	operations []operation
	// storage never grows. It is reused after the reply has been sent.
	storage []byte
	// repeatCount is how many further copies of encoded are to be sent. Such a reply has no operations.
	repeatCount int
	// sentCount is how many operations have been written to the output.
	sentCount     int
	existingCount int
	account       *quota.Account
	reservedBytes int
	protocol      protocolVersion
	isStarted     bool

	// The remaining fields are those of a reply that has operations.

	receivedAt  clock.Instant
	hasReloaded bool
	// largestDroppedBytes of its values' memory stay reserved until its end, and spareBytes of that are unused.
	largestDroppedBytes, spareBytes int
	// awaitedCount is the number of its operations that the node has.
	awaitedCount atomic.Int32
	// pendingCount is the number of those whose result the pipeline has not collected.
	pendingCount int
}

// getStorageBytes returns the storage of a reply whose keys and encoded bytes take requiredBytes.
func getStorageBytes(keyCount, requiredBytes int) int {
	if keyCount > maxPooledKeyCount {
		return requiredBytes
	}
	return max((keyCount+1)*storageBytesPerKey, requiredBytes)
}

// findPool returns the pool for replies of this size, or nil.
func findPool(keyCount, storageBytes int) *sync.Pool {
	if keyCount > maxPooledKeyCount || storageBytes != getStorageBytes(keyCount, 0) {
		return nil
	}
	return &replyPools[keyCount]
}

func allocateReply(keyCount, storageBytes int) *reply {
	if pool := findPool(keyCount, storageBytes); pool != nil {
		if pooled, isFound := pool.Get().(*reply); isFound {
			return pooled
		}
	}
	r := &reply{operations: make([]operation, keyCount), storage: make([]byte, 0, storageBytes)}
	for index := range r.operations {
		o := &r.operations[index]
		o.reply, o.done = r, o.deliverResult
	}
	return r
}

func (r *reply) recycle() {
	if pool := findPool(len(r.operations), cap(r.storage)); pool != nil {
		r.operations[0].request.Value, r.operations[0].request.Condition = nil, nil
		*r = reply{operations: r.operations, storage: r.storage[:0]}
		pool.Put(r)
	}
}

func (r *reply) canStore(size int) bool { return size <= cap(r.storage)-len(r.storage) }

// store returns a copy of data, which must fit.
func (r *reply) store(data []byte) []byte {
	start, end := len(r.storage), len(r.storage)+len(data)
	r.storage = r.storage[:end]
	copy(r.storage[start:], data)
	return r.storage[start:end:end]
}

// setKeys prepares one operation for each key.
func (r *reply) setKeys(keys [][]byte, options readOptions) {
	definition := r.definition
	for index, key := range keys {
		o := &r.operations[index]
		o.state, o.needsValue, o.keyHash = stateWaiting, definition.format.includesValue(), uint32(keyspace.HashKey(key))
		// A composite literal would be built on the stack and copied.
		request := &o.request
		*request = frontend.Request{}
		request.Operation, request.Key, request.Done = definition.operation, r.store(key), o.done
		request.MinVersion, request.IsStrict, request.CopiesValue = options.minVersion, options.isStrict, true
		request.AllowsStale = definition.format == formatVersioned
		request.Condition = options.condition
	}
}

type replyQueue struct {
	head, tail *reply
	count      int
}

func (q *replyQueue) push(r *reply) {
	if q.head == nil {
		q.head = r
	} else {
		q.tail.next = r
	}
	q.tail = r
	q.count++
}

func (q *replyQueue) pop() *reply {
	r := q.head
	q.head, r.next = r.next, nil
	q.count--
	if q.head == nil {
		q.tail = nil
	}
	return r
}

// iterateOperations yields the unsent operations of r and of the replies behind it.
func (r *reply) iterateOperations() iter.Seq[*operation] {
	return func(yield func(*operation) bool) {
		for current := r; current != nil; current = current.next {
			for index := current.sentCount; index < len(current.operations); index++ {
				if !yield(&current.operations[index]) {
					return
				}
			}
		}
	}
}
