package loadgen

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/verify/history"
)

// adapter is one application process, which speaks one protocol on its own connections.
type adapter interface {
	// startCall performs c in the background, and then passes it to region.finishCall. It does not block.
	startCall(c *call)
	Close() error
}

// blockingAdapter is an adapter whose startCall passes the call to Generator.workers.
type blockingAdapter interface {
	// performCall returns once it has passed c to region.finishCall.
	performCall(c *call)
}

// call is operations that are offered together: a page, one write, or reads of one key.
type call struct {
	operations []history.Operation
	adapter    adapter
	// retryCount counts the refused calls that this one repeats.
	retryCount int
	failure
	// resendCount counts the connections that have failed with this call.
	resendCount int
	// answeredCount and hasPageHeader are the progress of a RESP reply that arrives in parts.
	answeredCount int
	hasPageHeader bool
	// value is the value of a set.
	value []byte
	// isRecorded is true if the adapter has appended the operations to the history.
	isRecorded bool
	// isDeletedLater is true for a set of Mix.TurnoverRate.
	isDeletedLater bool
	// inFlight and epoch count this call until it finishes.
	inFlight, epoch *atomic.Int64
}

// failure summarizes the error replies to a call.
type failure struct {
	// retryAfter is the longest retry-after, and reason the text of one error.
	retryAfter time.Duration
	reason     string
}

var callPool = sync.Pool{New: func() any { return &call{operations: make([]history.Operation, 0, keysPerPage)} }}

func newCall(through adapter) *call {
	c := callPool.Get().(*call)
	*c = call{operations: c.operations[:0], adapter: through}
	return c
}

// offerCall starts c, or records it as unsent if inFlight is at its limit.
func (r *region) offerCall(c *call, inFlight *atomic.Int64) {
	if inFlight.Add(1) > int64(r.options.MaxInFlight) {
		inFlight.Add(-1)
		r.recordUnsent(c.operations)
		callPool.Put(c)
		return
	}
	c.inFlight, c.epoch = inFlight, r.epoch.Load()
	c.epoch.Add(1)
	r.calls.Add(1)
	c.adapter.startCall(c)
}

// finishCall records c, and offers its refused operations again if the mix says so.
func (r *region) finishCall(c *call) {
	if !c.isRecorded {
		r.history.Append(c.operations...)
		if r.options.ExplainsMisses {
			r.misses.addCall(c)
		}
		r.retryRefusals(c)
		r.noteAcknowledgement(&c.operations[0])
	}
	if c.isDeletedLater {
		r.scheduleDelete(c)
	}
	c.inFlight.Add(-1)
	c.epoch.Add(-1)
	callPool.Put(c)
	r.calls.Done()
}

func (g *Generator) noteAcknowledgement(operation *history.Operation) {
	if operation.Kind.IsWrite() && operation.HasVersion() {
		g.lastAcknowledged.Store(new(*operation))
	}
}

func (r *region) retryRefusals(c *call) {
	mix := r.mix.Load()
	if c.retryCount >= mix.MaxRetries {
		return
	}
	dueAt := r.history.Now()
	if !mix.IgnoresRetryAfter {
		dueAt += c.retryAfter
	}
	retry := newCall(c.adapter)
	retry.retryCount = c.retryCount + 1
	for index := range c.operations {
		if refused := &c.operations[index]; refused.Outcome == history.OutcomeRefused {
			operation := r.newOperation(history.ClassRetry, refused.Kind, refused.Key, dueAt)
			operation.Client = refused.Client
			retry.operations = append(retry.operations, operation)
		}
	}
	if len(retry.operations) == 0 {
		callPool.Put(retry)
	} else {
		r.offerLater(retry)
	}
}

// prepareValue gives a set its value, once.
func (r *region) prepareValue(c *call) {
	if operation := &c.operations[0]; operation.Kind == history.KindSet && c.value == nil {
		c.value = r.newValue(operation.Key, 0)
		operation.Digest = history.DigestValue(c.value)
	}
}

// Flush waits until the calls that have been offered are in the history. The load
// continues. Flush must not run concurrently with itself.
func (g *Generator) Flush(ctx context.Context) error {
	for earlier := g.epoch.Swap(new(atomic.Int64)); ; {
		if err := clock.Sleep(ctx, 2*tickInterval); err != nil || earlier.Load() == 0 {
			return err
		}
	}
}

func (g *Generator) recordUnsent(operations []history.Operation) {
	now := g.history.Now()
	for index := range operations {
		operation := &operations[index]
		operation.Sent, operation.Received, operation.Outcome = now, now, history.OutcomeUnsent
	}
	g.history.Append(operations...)
}

func (r *region) newOperation(class history.Class, kind history.Kind, key history.Key, scheduled time.Duration) history.Operation {
	return history.Operation{Scheduled: scheduled, Key: key, Region: r.id, Class: class, Kind: kind}
}
