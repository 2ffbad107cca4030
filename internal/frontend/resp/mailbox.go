package resp

import (
	"bytes"
	"sync"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/network/multiplex"
)

// mailbox carries results from the node to a connection's loop. It wakes the connection
// once per command, when the last of its keys has a result.
type mailbox struct {
	stream  multiplex.Stream
	account *quota.Account

	// mutex guards the fields below, and the storage of each started reply.
	mutex     sync.Mutex
	completed *operation
	// isClosed is true once the drain timeout has passed. Later results are ignored.
	isClosed bool
}

// deliverResult is the Done of o. It runs in the node's event loop.
func (o *operation) deliverResult(result frontend.Result) {
	m := o.reply.mailbox
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return
	}
	isCopied := m.storeResultLocked(o, &result)
	if !isCopied && (result.IsValueLent || o.valueBytes <= frontend.MaxCopiedValueBytes) {
		o.result.Value = bytes.Clone(o.result.Value)
	}
	o.nextCompleted, m.completed = m.completed, o
	if o.reply.awaitedCount.Add(-1) == 0 {
		m.stream.Wake()
	}
}

// storeLocalResult stores a result of ReadLocal, whose value is valid only until the next call.
func (m *mailbox) storeLocalResult(o *operation, result *frontend.Result) {
	m.mutex.Lock()
	isCopied := m.storeResultLocked(o, result)
	m.mutex.Unlock()
	if !isCopied {
		o.result.Value = bytes.Clone(o.result.Value)
	}
}

// storeResultLocked keeps result, with its value only if the reply needs it and memory allows.
// It copies a value that fits in the reply's storage, which needs no reservation.
func (m *mailbox) storeResultLocked(o *operation, result *frontend.Result) (isCopied bool) {
	o.result, o.valueBytes = *result, len(result.Value)
	extraBytes := max(0, o.valueBytes-o.reservedBytes)
	switch {
	case o.needsValue && o.valueBytes <= maxStoredValueBytes && o.reply.canStore(o.valueBytes):
		o.result.Value = o.reply.store(result.Value)
		return true
	case (o.needsValue || o.request.ReturnsState) && (extraBytes == 0 || m.account.ReserveOptional(extraBytes)):
		o.reservedBytes += extraBytes
	default:
		o.result.Value = nil
	}
	return false
}

// takeCompleted returns a list of the operations that have results.
func (m *mailbox) takeCompleted() (completed *operation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	completed, m.completed = m.completed, nil
	return completed
}

func (m *mailbox) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
}
