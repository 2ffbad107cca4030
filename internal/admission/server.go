// Package admission is the only reader of the origin. It enforces I6: every read
// uses a permit, and a permit is reusable one window after its response. It
// holds one fill lease per key, so all regions share one read, and over budget
// it reads the most-demanded keys and refuses the rest.
package admission

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/originlink"
	"example.com/lodestar/internal/network/rpc"
)

const (
	tickInterval = wire.ShareQueryInterval / 2
	// minWakeupDelay batches the reads of a large budget into few socket writes.
	minWakeupDelay = time.Millisecond
	noWakeup       = clock.Instant(math.MaxInt64)
)

// Options configures a Server.
type Options struct {
	// Origins lists the origin's replicas.
	Origins []rpc.Address
	// Shard holds the keys that they serve.
	Shard keyspace.Shard
	// Servers lists the shard's admission servers, of which this one has ServerIndex.
	Servers     []rpc.Address
	ServerIndex int
	// FamilyWeights divides the permits under overload. The families that it
	// omits share a weight of 1.
	FamilyWeights map[string]int
	// MaxListRows is the first estimate of a read's cost in each list family. That of any other is learned from its first reply.
	MaxListRows map[string]int
	// Logger and Registerer are optional.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Validate returns an error that names the first invalid option.
func (o *Options) Validate() error {
	if len(o.Origins) == 0 {
		return errors.New("no origin is listed, expected at least 1")
	}
	if o.ServerIndex < 0 || o.ServerIndex >= len(o.Servers) {
		return fmt.Errorf("server index is %d, expected at least 0 and below the server count %d", o.ServerIndex, len(o.Servers))
	}
	for _, family := range slices.Sorted(maps.Keys(o.FamilyWeights)) {
		if weight := o.FamilyWeights[family]; weight < 1 || weight > config.MaxFamilyWeight {
			return fmt.Errorf("weight of family %q is %d, expected 1 to %d", family, weight, config.MaxFamilyWeight)
		}
	}
	return nil
}

// Server answers the Fetch messages of cache nodes. It implements rpc.Handler,
// and its methods are called in turns of its Env.
type Server struct {
	env     rpc.Env
	options Options
	metrics metrics

	origin        *originlink.Link
	session       session
	suspension    suspension
	permits       permitPool
	reads         map[uint64]*fillLease // the leases in flight, by OriginRead.ID
	rowEstimates  map[string]float64    // the further rows of a read, by list family
	lastReadID    uint64
	lastReadAt    clock.Instant
	originLatency time.Duration
	// permitShortageAt is when a queued lease last found no permit.
	permitShortageAt clock.Instant
	// knownBudget outlives the session, so that an origin on a restored directory can recover a lower budget.
	knownBudget       wire.BudgetState
	knownBudgetOffset keyspace.Offset

	leases  leaseTable
	queue   *queue
	demand  *flow.Sketch
	results resultCache
	excess  excessDemand
	batcher replyBatcher

	isDraining bool
	wakeupAt   clock.Instant
	// reply is reused for every reply, which sendReply encodes or copies.
	reply wire.FetchReply
}

// NewServer starts connecting to the origin. It must be called in a turn of env.
func NewServer(env rpc.Env, options Options) (*Server, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Server{
		env: env, options: options, metrics: newMetrics(options.Registerer), rowEstimates: newRowEstimates(options.MaxListRows),
		reads:      map[uint64]*fillLease{},
		leases:     leaseTable{byKey: map[string]*fillLease{}},
		queue:      newQueue(options.FamilyWeights),
		demand:     flow.NewSketch(demandBlockCount),
		results:    resultCache{byKey: map[string]*result{}},
		wakeupAt:   noWakeup,
		lastReadAt: clock.Never, permitShortageAt: clock.Never,
		batcher:    replyBatcher{outboxes: map[rpc.Conn]*outbox{}, immediateWrites: flow.NewTokenBucket(immediateWriteInterval, immediateWriteBurst)},
		suspension: suspension{endedAt: clock.Never},
	}
	s.origin = originlink.New(env, options.Origins, rpc.LinkCallbacks{
		OnConnect: s.startSession, OnMessage: s.handleOriginMessage, OnDisconnect: s.handleOriginDisconnect,
	})
	s.origin.IsIdle = func() bool { return s.isSuspended() && len(s.reads) == 0 }
	rpc.Repeat(env, tickInterval, s.handleTick)
	return s, nil
}

// CheckReady returns nil if the server has usable permits or is a standby, and otherwise the cause.
func (s *Server) CheckReady() error {
	s.permits.advanceTime(s.env.Now())
	switch {
	case !s.isOriginAvailable():
		return fmt.Errorf("origin %v is unavailable", s.origin.GetAddress())
	case s.isSuspended():
		return fmt.Errorf("origin %v is restarting", s.origin.GetAddress())
	case s.isStandby():
		return nil
	case s.permits.heldCount == 0:
		return errors.New("origin has granted this server no share")
	case s.permits.activeCount == 0:
		return fmt.Errorf("permits are usable %v after their grant", window)
	default:
		return nil
	}
}

// HandleMessage implements rpc.Handler.
func (s *Server) HandleMessage(conn rpc.Conn, message wire.Message) {
	fetch, isFetch := message.(*wire.Fetch)
	if !isFetch {
		s.options.Logger.Warn("closed a connection that sent a message other than Fetch", "type", message.Type())
		s.closeConnection(conn)
		return
	}
	s.batcher.recordFetch(conn)
	s.handleFetch(conn, fetch)
}

// HandleClose implements rpc.Handler. The connection's waiters remain until
// their leases end, because a lease does not depend on its requesters.
func (s *Server) HandleClose(conn rpc.Conn, _ error) { delete(s.batcher.outboxes, conn) }

func (s *Server) handleTick() {
	s.maintainSession()
	s.permits.advanceTime(s.env.Now())
	s.results.evictResults(s.env.Now())
	s.demand.DecayBlocks(decayedBlocksPerTick)
	s.excess.decayCount(tickInterval)
	s.metrics.permits.Set(float64(s.permits.activeCount))
	s.metrics.queuedKeys.Set(float64(s.queue.root.leaseCount))
	s.metrics.readsInFlight.Set(float64(len(s.reads)))
	s.metrics.originLatency.Set(s.originLatency.Seconds())
}

// scheduleWakeup sets the timer that expires waiters and dispatches reads,
// unless an earlier one is set.
func (s *Server) scheduleWakeup(at clock.Instant) {
	now := s.env.Now()
	if at = max(at, now.Add(minWakeupDelay)); at >= s.wakeupAt {
		return
	}
	s.wakeupAt = at
	s.env.After(at.Sub(now), func() {
		if s.wakeupAt == at {
			s.wakeupAt = noWakeup
			s.expireWaiters()
			s.dispatchReads()
		}
	})
}

// expireWaiters refuses the waiters whose timeout has passed. A lease in flight
// outlives its waiters, and keeps its permit until the response (I6).
func (s *Server) expireWaiters() {
	for len(s.leases.waiters) > 0 && s.leases.waiters[0].expiresAt <= s.env.Now() {
		switch expired := s.leases.waiters[0]; {
		case expired.lease.share != nil:
			s.refuseWaiter(expired, refusalTimeout, "")
		case len(expired.lease.waiters) > 1:
			s.refuseWaiter(expired, s.getExpiryCause(expired.lease), "")
		default:
			s.refuseLease(expired.lease, s.getExpiryCause(expired.lease), "")
		}
	}
}
