// Package router sends each key of one fleet to a node that can answer it. It batches
// requests, detects failed nodes and regions, and fails over within budgets (I9).
//
// Router is a state machine without I/O: time, input and randomness are arguments.
// Driver runs it over sockets. A write that may have reached a node is never resent (I1).
package router

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
)

// The defaults of Config.
const (
	DefaultTimeout              = 3 * time.Second
	DefaultMaxPendingKeys       = 1 << 18
	DefaultMaxPendingWriteBytes = 64 << 20
)

const forever = routing.Forever

// MaxTimeout stands for any longer timeout, whose deadline would overflow a clock.Instant.
const MaxTimeout = time.Duration(forever / 2)

// keyHashTable selects the CRC that processors compute. xxh3 has a stack frame that makes a new goroutine grow its stack.
var keyHashTable = crc32.MakeTable(crc32.Castagnoli)

// Config configures a Router. A zero field selects its default.
type Config struct {
	// Seeds lists RESP addresses from which to learn the fleet. Without any, call SetPlacement.
	Seeds []string
	// Region is that of the first seed that answers, by default.
	Region      string
	Credentials native.Credentials
	// Timeout bounds each operation, to within TickInterval.
	Timeout                              time.Duration
	MaxPendingKeys, MaxPendingWriteBytes int
	// MaxIncompleteReplyBytes bounds the replies over 64 KiB that have arrived in part. A value
	// that does not fit is discarded, and read again. The default is no limit.
	MaxIncompleteReplyBytes int
	// StartupTimeout is how long the caller waits for CheckStartup. The default is DefaultTimeout.
	StartupTimeout time.Duration
	// NeedsEvidence asks for each answer's evidence.
	NeedsEvidence bool
	// UsesGateways sends pages to the region's gateways, if it has any.
	UsesGateways bool
	Random       *rand.Rand
}

// Statistics holds totals since New, and current counts.
type Statistics struct {
	MessageCount, ResendCount, HedgeCount, ThrottledCount, StallCount uint64
	PendingKeyCount, PendingWriteBytes, OpenAttemptCount              int
	LinkCount, ReadyLinkCount                                         int
}

// Router routes the operations on the placement maps of a fleet's shards. Its methods, and those of its
// Connections, are called in turns that do not overlap. Each turn ends with Advance.
type Router struct {
	config    Config
	transport Transport
	// now is the time of the current turn.
	now      clock.Instant
	isClosed bool

	// links includes retired links until they have closed.
	links []*link
	// region is empty until a seed has answered, unless Config has it.
	region  string
	regions map[string]*region
	// shards has at least shardCount elements. The count is 1 until a map gives another.
	shards       []*shard
	shardCount   keyspace.ShardCount
	discovery    discovery
	queries      queries
	gateways     gatewayTable
	batches      batchSchedule
	batchingMode BatchingMode
	rounds       roundDetector
	hotKeys      hotKeyDetector
	timers       timerHeap
	// discarded never connects. It holds the reads whose values exceeded MaxIncompleteReplyBytes.
	discarded link

	tickAt                     clock.Instant
	pending                    pendingCounts
	pendingPageCount           int
	incompleteReplyBytes       int
	pageCount, tickedPageCount uint32
	freePages                  []*page
	reply                      Outcome
	refusals                   []*Outcome
	refusalDepth               int
	statistics                 Statistics
}

// New returns a router that starts to connect at its first Advance.
func New(now clock.Instant, config Config, transport Transport) *Router {
	config.Timeout = min(cmp.Or(config.Timeout, DefaultTimeout), MaxTimeout)
	config.StartupTimeout = cmp.Or(config.StartupTimeout, DefaultTimeout)
	config.MaxPendingKeys = cmp.Or(config.MaxPendingKeys, DefaultMaxPendingKeys)
	config.MaxPendingWriteBytes = cmp.Or(config.MaxPendingWriteBytes, DefaultMaxPendingWriteBytes)
	if config.Random == nil {
		config.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	r := &Router{
		config: config, transport: transport, now: now, tickAt: now,
		region: config.Region, regions: map[string]*region{}, discovery: discovery{seededAt: clock.Never}, queries: queries{sentAt: clock.Never},
		gateways: gatewayTable{localReadyAt: clock.Never, responsiveAt: clock.Never, modeChangedAt: clock.Never, exceededAt: forever, lacksSpareSince: forever,
			remoteDelay: time.Duration(config.Random.Int64N(int64(maxRemoteDelay)))},
	}
	r.batches.expedited = flow.NewTokenBucket(expediteSpacing, expediteBurstCount)
	r.setShardCount(1)
	return r
}

// Submit starts the operations of one page. Their handlers may run before it returns.
func (r *Router) Submit(now clock.Instant, operations ...*Operation) {
	if len(operations) == 0 {
		return
	}
	r.now = now
	r.resumeTicks()
	current := r.newPage(len(operations))
	r.batches.RecordCall(now, r.pendingPageCount)
	pageExcess := ""
	if count, limit := r.pending.keyCount+len(operations), r.config.MaxPendingKeys; count > limit {
		pageExcess = fmt.Sprintf("pending key count would be %d, which exceeds MaxPendingKeys (%d)", count, limit)
	}
	for _, operation := range operations {
		r.initialize(operation, current)
		if excess := cmp.Or(pageExcess, r.describeExcess(operation)); excess != "" {
			r.fail(operation, frontend.RefusalOverloaded, excess, nil)
		} else {
			r.startOperation(operation)
		}
	}
	for _, s := range r.shards {
		s.creditBudgets(now)
	}
}

func (r *Router) newPage(operationCount int) *page {
	if len(r.freePages) == 0 {
		r.freePages = append(r.freePages, new(page))
	}
	created := r.freePages[len(r.freePages)-1]
	r.freePages = r.freePages[:len(r.freePages)-1]
	r.pageCount++
	r.pendingPageCount++
	*created = page{startedAt: r.now, sequence: r.pageCount, remainingCount: operationCount, rank: r.config.Random.Float64()}
	return created
}

func (r *Router) initialize(operation *Operation, current *page) {
	operation.progress = progress{}
	operation.page, operation.deadline, operation.stage = current, r.now.Add(r.config.Timeout), stageUnsent
	operation.hash, operation.slot = crc32.Checksum(operation.Key, keyHashTable), keyspace.GetSlot(operation.Key)
	operation.shardIndex = uint8(r.shardCount.LocateSlot(operation.slot))
	s := r.shards[operation.shardIndex]
	r.pending.add(operation, 1)
	s.pending.add(operation, 1)
	s.uncreditedCount++
	if operation.Deadline != 0 {
		operation.deadline = min(operation.deadline, operation.Deadline)
	}
	if operation.deadline.Sub(r.now) <= hedgeDelay+TickInterval {
		r.timers.watch(operation)
	}
	if operation.isRead() && len(r.gateways.choices) == 0 {
		// Only the owner can answer a strict or minimum-version read without forwarding, and a gateway keeps its own copies.
		operation.isHot = !r.config.NeedsEvidence && r.hotKeys.recordRead(operation.hash) && !operation.IsStrict && operation.MinVersion == 0
	}
}

// Cancel ends an operation with cause, unless it has ended. If it is still queued, it is never sent.
func (r *Router) Cancel(operation *Operation, cause error) {
	if operation.stage != stageDone {
		r.fail(operation, frontend.RefusalTimeout, cause.Error(), cause)
	}
}

// Advance runs the timers and sends the batches that are due. It returns when to call it again.
func (r *Router) Advance(now clock.Instant) clock.Instant {
	if r.isClosed {
		return forever
	}
	r.now = now
	if now >= r.tickAt {
		r.tick()
	}
	batchAt := r.batches.Send(now, r.pendingPageCount)
	return min(r.tickAt, batchAt)
}

// Close fails the pending and all later operations, and closes the connections.
func (r *Router) Close(now clock.Instant) {
	r.now, r.isClosed = now, true
	for _, l := range r.links {
		r.disconnect(l, ErrClosed)
	}
	r.releaseParked()
	r.rerouteUnsent(&r.discarded)
}

// SetCredentials replaces Config.Credentials. The router then replaces its
// connections a few at a time, each after its last reply.
func (r *Router) SetCredentials(credentials native.Credentials) {
	r.config.Credentials = credentials
	r.resumeTicks()
}

// GetStatistics returns the router's counts.
func (r *Router) GetStatistics() Statistics {
	statistics := r.statistics
	statistics.PendingKeyCount, statistics.LinkCount = r.pending.keyCount, len(r.links)
	for _, s := range r.shards {
		statistics.ReadyLinkCount += len(s.localLinks[healthReady]) + len(s.remoteLinks[healthReady])
	}
	statistics.PendingWriteBytes = r.pending.writeBytes
	for _, l := range r.links {
		statistics.OpenAttemptCount += l.attempts.openCount
	}
	return statistics
}

// GetNow returns the time of the current turn.
func (r *Router) GetNow() clock.Instant { return r.now }
