package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// sidecarTickInterval is long, because a fleet has thousands of sidecars, most of which are nearly idle.
const sidecarTickInterval = flow.LatencyTarget

var (
	errNoServer        = errors.New("no gateway or cache node is ready and accepts the sidecar's credential")
	errSidecarStopping = errors.New("the sidecar is shutting down")
)

// nameFlags replaces the Go client's options in an error of the router.
var nameFlags = strings.NewReplacer("Options.Addrs", "--addrs", "Options.Region", "--region").Replace

// SidecarRouter is the part of a *router.Router that a sidecar uses. It needs evidence, and uses gateways.
type SidecarRouter interface {
	GetShardCount() keyspace.ShardCount
	IsReady(shardIndex int) bool
	CheckStartup() (hasEnded bool, err error)
}

// Sidecar implements frontend.Node with only a client's access to the fleet: it takes its heads
// from strict reads, and relays every write. Its methods are safe for concurrent use.
type Sidecar struct {
	*proxy
	router     SidecarRouter
	heads      headTracker
	guard      *writelink.Guard
	isStopping atomic.Bool
	// relays has an element for each shard. It belongs to the first dispatcher.
	relays []*relay
}

// NewSidecar starts a sidecar. It must be called in a turn of env, which only runs its timers.
func NewSidecar(env rpc.Env, router SidecarRouter, options ProxyOptions) *Sidecar {
	// The router keeps each shard's reserve.
	s := &Sidecar{proxy: newProxy(&options, "lodestar_sidecar", 1, env.GetStepDetector()), router: router, guard: writelink.NewGuard(env, options.RequestTimeout)}
	s.heads.history, s.submitWrites = s.history, s.relayWrites
	for _, r := range s.readers {
		r.heads = &s.heads
	}
	rpc.Repeat(env, sidecarTickInterval, func() { options.runFirstTurn(s.handleTick) })
	return s
}

func (s *Sidecar) handleTick(now clock.Instant) {
	for _, r := range s.relays {
		r.expireIdleSessions(now)
	}
}

func (s *Sidecar) relayWrites(writes []*frontend.Request) {
	s.options.runFirstTurn(func(now clock.Instant) {
		s.updateRelays()
		for _, request := range writes {
			s.relays[keyspace.ShardCount(len(s.relays)).LocateKey(request.Key)].startWrite(now, request)
		}
	})
}

// updateRelays follows the shard count, which the router learns with its first map. Two
// relays have no common order, so a key changes its relay only while no write is pending.
func (s *Sidecar) updateRelays() {
	shardCount := int(s.router.GetShardCount())
	if shardCount == len(s.relays) || slices.ContainsFunc(s.relays, (*relay).hasPendingWrites) {
		return
	}
	s.relays = make([]*relay, shardCount)
	for index := range s.relays {
		s.relays[index] = newRelay(s.options, s.history, s.outcomes, s.guard)
		s.relays[index].heads = &s.heads
	}
}

// CheckReady returns why the sidecar can serve no shard, or nil.
func (s *Sidecar) CheckReady() error {
	if s.isStopping.Load() {
		return errSidecarStopping
	}
	for index := range int(s.router.GetShardCount()) {
		if s.router.IsReady(index) {
			return nil
		}
	}
	var cause error
	s.options.runFirstTurn(func(clock.Instant) { _, cause = s.router.CheckStartup() })
	if cause == nil {
		return errNoServer
	}
	return fmt.Errorf("%w: %s", errNoServer, nameFlags(cause.Error()))
}

// IsReady implements frontend.Node.
func (s *Sidecar) IsReady() bool { return s.CheckReady() == nil }

// BeginDrain makes CheckReady fail. The sidecar keeps serving.
func (s *Sidecar) BeginDrain() { s.isStopping.Store(true) }
