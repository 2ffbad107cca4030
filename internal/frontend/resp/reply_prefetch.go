package resp

import "example.com/lodestar/internal/prefetch"

// Each command of a pipeline has its own reply, and a gateway's pending replies exceed the processor's
// caches. So a reply is prefetched two commands before its use, and what it points to one command before.

// singleKeyStorageBytes is the storage of a pooled reply of one key.
const singleKeyStorageBytes = 2 * storageBytesPerKey

// replyAllocator takes the replies of single keys from their pool early enough to prefetch them. The zero value is ready.
type replyAllocator struct{ next, afterNext *reply }

func (a *replyAllocator) allocateReply(keyCount, storageBytes int) (r *reply) {
	if keyCount != 1 || storageBytes != singleKeyStorageBytes {
		return allocateReply(keyCount, storageBytes)
	}
	for r == nil {
		r, a.next, a.afterNext = a.next, a.afterNext, allocateReply(keyCount, storageBytes)
	}
	prefetch.Object(a.afterNext)
	a.next.prefetchFirstOperation()
	return r
}

// prefetchSuccessors precedes the sending of r.
func (r *reply) prefetchSuccessors() {
	// Until pendingCount is 0, the node may write to storage.
	if next := r.next; next != nil && next.pendingCount == 0 && len(next.operations) > 0 {
		if next.next != nil {
			prefetch.Object(next.next)
		}
		next.prefetchFirstOperation()
	}
}

func (r *reply) prefetchFirstOperation() {
	prefetch.Object(&r.operations[0])
	prefetch.Slice(r.storage[:min(max(len(r.storage), 1), singleKeyStorageBytes, cap(r.storage))])
}
