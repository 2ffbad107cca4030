package loadgen

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/lodestar/internal/verify/history"
)

const pipelineLength = 8

// respTarget is the background Session to one node.
type respTarget struct {
	nodeName string
	mutex    sync.Mutex
	session  *Session
}

// getSession returns an open session, or nil if the node is unreachable.
func (t *respTarget) getSession(ctx context.Context, g *Generator) *Session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.session != nil {
		if t.session.isOpen() {
			return t.session
		}
		t.session.Close()
	}
	t.session, _ = g.OpenSession(ctx, t.nodeName) // The caller records the failure as unsent.
	return t.session
}

func (t *respTarget) closeSession() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.session != nil {
		t.session.Close()
		t.session = nil
	}
}

// drawPipeline returns commands whose replies tend to complete out of order
// inside a node: slow and fast reads of one key, around a write of that key.
func (r *region) drawPipeline(random *rand.Rand, scheduled time.Duration) call {
	target := r.targets[random.IntN(len(r.targets))]
	writtenKey, readKey, usesMinVersion := r.drawKey(random), r.drawKey(random), random.IntN(2) == 0
	newOperation := func(kind history.Kind, key history.Key) history.Operation {
		return r.newOperation(history.ClassRESP, kind, key, scheduled)
	}
	// The first command reads the latest acknowledged write, most often on a node
	// that has yet to receive it. It uses either STRICT or MINVERSION, because reply
	// order would let one hide a fault in the other.
	first := newOperation(history.KindStrictGet, readKey)
	if write := r.lastAcknowledged.Load(); write != nil {
		first.Key = write.Key
		if usesMinVersion {
			first.Kind, first.MinVersion = history.KindGet, write.Version
		}
	}
	operations := [pipelineLength]history.Operation{
		first,
		newOperation(history.KindGet, first.Key),
		newOperation(history.KindGet, readKey),
		newOperation(history.KindStrictGet, readKey),
		newOperation(history.KindGet, readKey),
		newOperation(history.KindGet, writtenKey),
		newOperation(r.tickMix.drawWriteKind(random), writtenKey),
		newOperation(history.KindGet, writtenKey),
	}
	return call{operations[:], func(operations []history.Operation) { r.sendPipeline(target, operations) }}
}

func (r *region) sendPipeline(target *respTarget, operations []history.Operation) {
	ctx, cancel := context.WithTimeout(context.Background(), r.options.Timeout)
	defer cancel()
	session := target.getSession(ctx, r.Generator)
	if session == nil {
		r.recordUnsent(operations)
		return
	}
	// After a timeout the session still records the replies, whenever they arrive.
	finished, _ := session.sendOperations(operations, make([]int, len(operations))).Wait(ctx)
	for index := range finished {
		if operation := &finished[index]; operation.Kind.IsWrite() && operation.HasVersion() {
			r.lastAcknowledged.Store(operation)
		}
	}
}
