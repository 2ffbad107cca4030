package loadgen

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/verify/history"
)

const (
	pipelineLength  = 8
	maxKeyDrawCount = 1024
)

// respTarget is the background Session to one node.
type respTarget struct {
	region  *region
	node    history.Node
	mutex   sync.Mutex
	session *Session
}

// getSession returns an open session, or nil if the node is unreachable.
func (t *respTarget) getSession(ctx context.Context) *Session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.session != nil {
		if t.session.isOpen() {
			return t.session
		}
		t.session.Close()
	}
	t.session, _ = t.region.OpenSession(ctx, t.node.Name) // The caller records the failure as unsent.
	return t.session
}

func (t *respTarget) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.session != nil {
		t.session.Close()
		t.session = nil
	}
	return nil
}

// drawPipeline returns commands whose replies tend to complete out of order
// inside a node: slow and fast reads of one key, around a write of that key.
func (s *scheduler) drawPipeline(random *rand.Rand, scheduled time.Duration) *call {
	target := s.targets[random.IntN(len(s.targets))]
	writtenKey, readKey, usesMinVersion := s.drawServedKey(random, target.node), s.drawServedKey(random, target.node), random.IntN(2) == 0
	newOperation := func(kind history.Kind, key history.Key) history.Operation {
		return s.newOperation(history.ClassRESP, kind, key, scheduled)
	}
	// The first command reads the latest acknowledged write, most often on a node
	// that has yet to receive it. It uses either STRICT or MINVERSION, because reply
	// order would let one hide a fault in the other.
	first := newOperation(history.KindStrictGet, readKey)
	if write := s.lastAcknowledged.Load(); write != nil && target.node.ServesKey(write.Key) {
		first.Key = write.Key
		if usesMinVersion {
			first.Kind, first.MinVersion = history.KindGet, write.Version
		}
	}
	c := newCall(target)
	c.operations = append(c.operations,
		first,
		newOperation(history.KindGet, first.Key),
		newOperation(history.KindGet, readKey),
		newOperation(history.KindStrictGet, readKey),
		newOperation(history.KindGet, readKey),
		newOperation(history.KindGet, writtenKey),
		newOperation(s.tickMix.drawWriteKind(random), writtenKey),
		newOperation(history.KindGet, writtenKey),
	)
	return c
}

// drawServedKey draws a key of node's shard. After maxKeyDrawCount draws, the shard may have no base key.
func (s *scheduler) drawServedKey(random *rand.Rand, node history.Node) history.Key {
	for range maxKeyDrawCount {
		if key := s.drawKey(random); node.ServesKey(key) {
			return key
		}
	}
	return FindServedKey(node, s.drawKey(random))
}

// FindServedKey returns the first key of node's shard in the family of first, from its item on.
func FindServedKey(node history.Node, first history.Key) history.Key {
	key := first
	for !node.ServesKey(key) {
		key = history.NewKey(key.FamilyIndex(), key.Item()+1)
	}
	return key
}

func (t *respTarget) startCall(c *call) { t.region.workers.Start(c) }

func (t *respTarget) performCall(c *call) {
	defer t.region.finishCall(c)
	c.isRecorded = true
	ctx, cancel := context.WithTimeout(context.Background(), t.region.options.Timeout)
	defer cancel()
	session := t.getSession(ctx)
	if session == nil {
		t.region.recordUnsent(c.operations)
		return
	}
	// After a timeout the session still records the replies, whenever they arrive.
	finished, _ := session.sendOperations(slices.Clone(c.operations), make([]int, len(c.operations))).Wait(ctx)
	for index := range finished {
		t.region.noteAcknowledgement(&finished[index])
	}
}
