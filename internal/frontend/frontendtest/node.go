// Package frontendtest provides an in-memory frontend.Node for tests of the client
// protocols. By default it completes each request inside Submit; a test can
// hold, reorder and refuse requests instead.
package frontendtest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

const (
	// localReaderBytes is the size at which ReadLocal returns a prefix of its keys.
	localReaderBytes = 64 << 10
	waitTimeout      = 30 * time.Second
)

// Interceptor replaces the result of a submitted request if it returns true. An
// intercepted write is not applied. It must not call the Node.
type Interceptor func(request *frontend.Request) (frontend.Result, bool)

// Counts are totals since NewNode.
type Counts struct {
	ReadLocalCalls, SubmitCalls, SubmittedRequests int
}

// Node is a fake frontend.Node. A key is resident, so that ReadLocal answers it,
// after Put or a submitted write and until Evict. Submitted reads report
// SourceOrigin and do not make a key resident.
type Node struct {
	mutex        sync.Mutex
	member       wire.Member
	identity     string
	placement    *placement.Map
	isReady      bool
	warming      frontend.PartitionSet
	isHolding    bool
	returnsState bool
	interceptor  Interceptor
	entries      map[string]entry
	held         []*frontend.Request
	counts       Counts
}

type entry struct {
	value              []byte
	version            keyspace.Version
	exists, isResident bool
}

// NewNode returns a ready, empty node without a placement map.
func NewNode(member wire.Member) *Node {
	return &Node{member: member, isReady: true, entries: map[string]entry{}}
}

// Put stores a resident value at the key's next version, which it returns.
func (n *Node) Put(key, value string) keyspace.Version {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.write(key, []byte(value), true).Version
}

// Evict makes ReadLocal miss on keys. Submitted reads still find them.
func (n *Node) Evict(keys ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, key := range keys {
		evicted := n.entries[key]
		evicted.isResident = false
		n.entries[key] = evicted
	}
}

// SetInterceptor installs interceptor, or removes the current one if it is nil.
func (n *Node) SetInterceptor(interceptor Interceptor) { set(n, &n.interceptor, interceptor) }

// SetHolding makes Submit queue its requests for TakeHeld instead of completing them.
func (n *Node) SetHolding(isHolding bool) { set(n, &n.isHolding, isHolding) }

// SetReturnsState makes writes honor Request.ReturnsState. By default their state is not available.
func (n *Node) SetReturnsState(returnsState bool) { set(n, &n.returnsState, returnsState) }

// SetPlacement sets the result of GetPlacement.
func (n *Node) SetPlacement(placementMap *placement.Map) { set(n, &n.placement, placementMap) }

// SetReady sets the result of IsReady.
func (n *Node) SetReady(isReady bool) { set(n, &n.isReady, isReady) }

// GetPlacement implements frontend.Node.
func (n *Node) GetPlacement() *placement.Map { return get(n, &n.placement) }

// GetMember implements frontend.Node.
func (n *Node) GetMember() wire.Member { return get(n, &n.member) }

// SetIdentity sets the result of GetIdentity, which is otherwise the member's name, as in the hello of release 774188c.
func (n *Node) SetIdentity(identity string) { set(n, &n.identity, identity) }

// GetIdentity implements frontend.Node.
func (n *Node) GetIdentity() string { return cmp.Or(get(n, &n.identity), n.GetMember().Name) }

// IsReady implements frontend.Node.
func (n *Node) IsReady() bool { return get(n, &n.isReady) }

// SetWarmingPartitions sets the result of GetWarmingPartitions.
func (n *Node) SetWarmingPartitions(warming frontend.PartitionSet) { set(n, &n.warming, warming) }

// GetWarmingPartitions implements frontend.Node.
func (n *Node) GetWarmingPartitions() frontend.PartitionSet { return get(n, &n.warming) }

// GetCounts returns the call counts.
func (n *Node) GetCounts() Counts { return get(n, &n.counts) }

// GetHeldCount returns the number of requests that TakeHeld can return at once.
func (n *Node) GetHeldCount() int { return len(get(n, &n.held)) }

// TakeHeld waits for count held requests and removes them, oldest first. The
// caller completes each with Complete, or by calling its Done with any result.
func (n *Node) TakeHeld(t testing.TB, count int) []*frontend.Request {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); n.GetHeldCount() < count; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("held request count = %d after %v, expected %d", n.GetHeldCount(), waitTimeout, count)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	taken := slices.Clone(n.held[:count])
	n.held = slices.Delete(n.held, 0, count)
	return taken
}

// Submit implements frontend.Node. It panics if a server omits the QueueStartedAt of a write.
func (n *Node) Submit(requests ...*frontend.Request) {
	for _, request := range requests {
		if request.Operation != frontend.OperationRead && request.QueueStartedAt == 0 {
			panic(fmt.Sprintf("write of %q has QueueStartedAt = 0, expected the start of its connection's input queue", request.Key))
		}
	}
	n.mutex.Lock()
	n.counts.SubmitCalls++
	n.counts.SubmittedRequests += len(requests)
	isHolding := n.isHolding
	if isHolding {
		n.held = append(n.held, requests...)
	}
	n.mutex.Unlock()
	if !isHolding {
		n.Complete(requests...)
	}
}

// Complete executes each request and calls its Done, in order.
func (n *Node) Complete(requests ...*frontend.Request) {
	for _, request := range requests {
		request.Done(n.Execute(request))
	}
}

// Execute applies request and returns its result without calling Done, so that
// a test can deliver an old result late.
func (n *Node) Execute(request *frontend.Request) frontend.Result {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.interceptor != nil {
		if result, isIntercepted := n.interceptor(request); isIntercepted {
			return result
		}
	}
	if found, kind := n.entries[string(request.Key)].getResult(0), keyspace.KindAbsent; request.Condition != nil {
		if found.Exists {
			kind = keyspace.KindValue
		}
		if !request.Condition.IsMet(kind, found.Value, found.Version) {
			return frontend.Result{Status: frontend.StatusOK, IsUnmet: true, Version: found.Version}
		}
	}
	if request.Operation != frontend.OperationRead {
		result := n.write(string(request.Key), bytes.Clone(request.Value), request.Operation == frontend.OperationSet)
		if n.returnsState && request.ReturnsState {
			if result.WrittenKind = keyspace.KindAbsent; request.Operation == frontend.OperationSet {
				result.WrittenKind, result.Value = keyspace.KindValue, request.Value
			}
		}
		return result
	}
	found := n.entries[string(request.Key)]
	if request.MinVersion > found.version {
		return frontend.Result{
			Status: frontend.StatusInvalid,
			Reason: fmt.Sprintf("minimum version %d exceeds the key's version %d", request.MinVersion, found.version),
		}
	}
	return found.getResult(frontend.SourceOrigin)
}

// Refuse returns a refusal, for an Interceptor or for a held request's Done.
func Refuse(retryAfter time.Duration, reason string) frontend.Result {
	return frontend.Result{Status: frontend.StatusRefused, RetryAfter: retryAfter, Reason: reason}
}

// NewLocalReader implements frontend.Node.
func (n *Node) NewLocalReader() frontend.LocalReader { return &localReader{node: n} }

func (n *Node) write(key string, value []byte, exists bool) frontend.Result {
	previous := n.entries[key]
	n.entries[key] = entry{value: value, version: previous.version + 1, exists: exists, isResident: true}
	return frontend.Result{Status: frontend.StatusOK, Version: previous.version + 1, Exists: !exists && previous.exists}
}

func (e entry) getResult(source frontend.Source) frontend.Result {
	return frontend.Result{Status: frontend.StatusOK, Source: source, Exists: e.exists, Version: e.version, Value: e.value}
}

// localReader copies values into a reused buffer, so a caller that retains one
// past the next call sees it change.
type localReader struct {
	node   *Node
	buffer []byte
}

func (r *localReader) ReadLocal(_ clock.Instant, keys [][]byte, results []frontend.Result) int {
	r.node.mutex.Lock()
	defer r.node.mutex.Unlock()
	r.node.counts.ReadLocalCalls++
	clear(r.buffer)
	r.buffer = r.buffer[:0]
	for index, key := range keys {
		found := r.node.entries[string(key)]
		if !found.isResident {
			results[index] = frontend.Result{}
			continue
		}
		if index > 0 && len(r.buffer)+len(found.value) > localReaderBytes {
			return index
		}
		r.buffer = append(r.buffer, found.value...)
		found.value = r.buffer[len(r.buffer)-len(found.value):]
		results[index] = found.getResult(frontend.SourceLocal)
	}
	return len(keys)
}

// ReadLocalInto implements frontend.DirectReader.
func (r *localReader) ReadLocalInto(receivedAt clock.Instant, key, destination []byte) frontend.Result {
	var results [1]frontend.Result
	if r.ReadLocal(receivedAt, [][]byte{key}, results[:]); results[0].Exists {
		results[0].Value = append(destination[:0], results[0].Value...)
	}
	return results[0]
}

func get[T any](n *Node, field *T) T {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return *field
}

func set[T any](n *Node, field *T, value T) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	*field = value
}
