package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/prefetch"
	"example.com/lodestar/internal/router"
	"example.com/lodestar/internal/traffic"
)

// Dispatcher is the part of a *router.Executor that a gateway uses.
type Dispatcher interface {
	// Do runs its argument in a turn, and returns after it. The other methods are called in turns.
	Do(func(now clock.Instant))
	Submit(now clock.Instant, operations ...*router.Operation)
	GetNow() clock.Instant
}

// ProxyOptions configure what a Gateway and a Sidecar have in common.
type ProxyOptions struct {
	Member     wire.Member
	InstanceID wire.InstanceID
	// Dispatchers are those of the router. SelectDispatcher returns the index of one for new reads, in any goroutine.
	Dispatchers      []Dispatcher
	SelectDispatcher func() int
	// AttachLoop is needed by a server with event loops.
	AttachLoop     func(index int, requestRound func()) *router.Loop
	Memory         MemoryPlan
	RequestTimeout time.Duration
	Registerer     prometheus.Registerer
	// MaxStaleByFamily lets reads share a marked-stale reply. A sidecar does not know it.
	MaxStaleByFamily map[string]time.Duration
	// Traffic, unless nil, records the reads of clients.
	Traffic *traffic.Recorder
}

// SetDriver sets the fields that depend on the router's driver.
func (o *ProxyOptions) SetDriver(driver *router.Driver) {
	o.AttachLoop, o.SelectDispatcher = driver.AttachLoop, func() int { return driver.SelectExecutor().Index }
	for _, executor := range driver.Executors {
		o.Dispatchers = append(o.Dispatchers, executor)
	}
}

// runFirstTurn runs callback in a turn of the first dispatcher.
func (o *ProxyOptions) runFirstTurn(callback func(now clock.Instant)) { o.Dispatchers[0].Do(callback) }

// proxy answers reads from copies or through the router. Its methods are safe for concurrent use.
type proxy struct {
	options  *ProxyOptions
	history  *history
	outcomes *outcomes
	steps    *clock.StepDetector
	// readers is parallel to ProxyOptions.Dispatchers.
	readers []*reader
	// submitWrites starts writes in order. It is called outside the turns.
	submitWrites func(writes []*frontend.Request)
}

// newProxy returns a proxy in which each of shardCount shards has a reserve of the pending reads.
func newProxy(options *ProxyOptions, metricNamespace string, shardCount keyspace.ShardCount, steps *clock.StepDetector) *proxy {
	p := &proxy{options: options, history: &history{shardCount: shardCount}, outcomes: newOutcomes(options, metricNamespace), steps: steps}
	p.history.copies = nearcache.New(options.Memory.CopyBytes, nearcache.ProxyHotReadCount)
	waiters := &waiterCounts{limit: int(options.Memory.getQueueBytes() / pendingBytes), shardCount: int(shardCount)}
	for index, dispatcher := range options.Dispatchers {
		p.readers = append(p.readers, &reader{
			dispatcher: dispatcher, history: p.history, outcomes: p.outcomes.forDispatcher(index), steps: steps, maxStaleByFamily: options.MaxStaleByFamily,
			waiters: waiterCounter{shared: waiters}, maxFreeCount: options.Memory.MaxPendingCount / len(options.Dispatchers),
		})
	}
	return p
}

// Submit implements frontend.Node.
func (p *proxy) Submit(requests ...*frontend.Request) {
	p.submitTo(p.options.SelectDispatcher(), requests)
}

// AttachLoop implements frontend.LoopHost.
func (p *proxy) AttachLoop(index int, requestRound func()) frontend.Worker {
	return loopWorker{p.options.AttachLoop(index, requestRound), p}
}

type loopWorker struct {
	*router.Loop
	proxy *proxy
}

func (w loopWorker) Submit(requests ...*frontend.Request) {
	w.proxy.submitTo(w.SelectDispatcher(), requests)
}

func (p *proxy) submitTo(dispatcherIndex int, requests []*frontend.Request) {
	var writes []*frontend.Request
	p.steps.DetectStep()
	r := p.readers[dispatcherIndex]
	r.dispatcher.Do(func(now clock.Instant) {
		var session *frontend.Session
		var ids [prefetchCount]keyID
		for index, request := range requests {
			if index%prefetchCount == 0 {
				ids = r.identifyRequests(requests[index:min(index+prefetchCount, len(requests))])
			}
			if request.Operation != frontend.OperationRead {
				writes = append(writes, request)
				continue
			}
			if request.Session != session {
				r.submitPage(now)
				session = request.Session
			}
			r.startRead(now, ids[index%prefetchCount], request)
		}
		r.submitPage(now)
	})
	if len(writes) > 0 {
		p.submitWrites(writes)
	}
}

// NewLocalReader implements frontend.Node.
func (p *proxy) NewLocalReader() frontend.LocalReader { return p }

// ReadLocal implements frontend.LocalReader, for any number of goroutines.
func (p *proxy) ReadLocal(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) int {
	hitCount, steppedAt, copies := 0, p.steps.DetectStep(), p.history.copies
	// A hit loads a set, an entry and a value. Each pass over a group overlaps the cache misses of one of them.
	var hashes [prefetchCount]keyspace.Hash
	for first := 0; first < len(keys); first += prefetchCount {
		group := keys[first:min(first+prefetchCount, len(keys))]
		for index, key := range group {
			hashes[index] = keyspace.HashKey(key)
			copies.Prefetch(hashes[index])
		}
		for _, hash := range hashes[:len(group)] {
			copies.PrefetchEntry(hash)
		}
		for index, key := range group {
			hash, result := hashes[index], &results[first+index]
			*result = frontend.Result{KeyHash: uint32(hash)}
			if held := copies.Get(hash, key); held != nil && held.CanAnswer(receivedAt, steppedAt) && !held.IsRefreshDue(receivedAt) {
				held.SetResult(receivedAt, result)
				prefetch.Slice(result.Value[:min(len(result.Value), prefetchedValueBytes)])
				hitCount++
			}
		}
	}
	p.outcomes.reads.copyHits.Add(uint64(hitCount))
	p.outcomes.traffic.RecordHits(keys, results[:len(keys)])
	return len(keys)
}

// ReadLocalWithEvidence implements frontend.EvidenceReader.
func (p *proxy) ReadLocalWithEvidence(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) int {
	return p.ReadLocal(receivedAt, keys, results)
}

// GetMember implements frontend.Node. No lease makes a gateway's name unique, so the directory lists it with its address.
func (p *proxy) GetMember() wire.Member {
	member := p.options.Member
	member.Name = member.GetQualifiedName()
	return member
}

// CountRefusals counts requests that a protocol server has refused by itself. It is safe for concurrent use.
func (p *proxy) CountRefusals(_ frontend.RefusalCode, readCount, writeCount int) {
	p.outcomes.reads.refused.Add(uint64(readCount))
	p.outcomes.traffic.RecordUnparsedRefusals(readCount)
	p.outcomes.writesByStatus[frontend.StatusRefused].Add(float64(writeCount))
}

// GetStatistics counts the copies as entries. It is safe for concurrent use.
func (p *proxy) GetStatistics() frontend.Statistics {
	reads := p.outcomes.sumReads()
	entryCount, entryBytes := p.history.copies.MeasureUsage()
	return frontend.Statistics{EntryCount: entryCount, EntryBytes: entryBytes, HitCount: reads.Local, MissCount: reads.CountAll() - reads.Local}
}

// GetIdentity implements frontend.Node.
func (p *proxy) GetIdentity() string { return p.options.Member.FormatIdentity(p.options.InstanceID) }

// GetPlacement implements frontend.Node. A proxy belongs to no shard.
func (p *proxy) GetPlacement() *placement.Map { return nil }

// GetWarmingPartitions implements frontend.Node.
func (p *proxy) GetWarmingPartitions() frontend.PartitionSet { return "" }
