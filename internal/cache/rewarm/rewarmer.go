// Package rewarm refills the keys that a node held when their family was discarded, the most often read first. It runs in the node's turns.
//
// The list of keys is the store's placeholders, so it takes no other memory and does not depend on any origin replica.
// Each key is an ordinary fill of low priority, which brings its fences (I3), its permit (I6) and the copies of other regions.
package rewarm

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// stepInterval follows a step through the store, and leaves those less than half of the turns' time.
	stepInterval = time.Millisecond
	idleInterval = 10 * time.Millisecond
	// The entries of families beyond maxFamilyCount are not refilled.
	maxFamilyCount = 1024
)

// Options connects a Rewarmer to its node.
type Options struct {
	Store          *store.Store
	Fills          *fill.Manager
	PartitionCount keyspace.PartitionCount
	// MaxFillCount bounds one family's fills. With 0, discarded entries are only freed.
	MaxFillCount int
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Rewarmer frees the values of discarded entries, and refills their keys.
type Rewarmer struct {
	Options
	env       rpc.Env
	isTicking bool

	// sweep is nil between sweeps. Another follows if needsSweep is set. sweepCount counts those that have ended.
	sweep      *store.SweepCursor
	needsSweep bool
	sweepCount int

	// families is in the order in which the next tick visits them.
	families []*family
	byName   map[string]*family

	storedKeys, failedKeys, abandonedKeys prometheus.Counter
	activeFamilies                        prometheus.Gauge
}

// New returns an idle rewarmer.
func New(env rpc.Env, options Options) *Rewarmer {
	factory := promauto.With(options.Registerer)
	keys := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "lodestar_rewarm_keys_total", Help: "Discarded keys that the node has refilled, failed to fetch in one attempt, or dropped without a refill.",
	}, []string{"outcome"}).WithLabelValues
	return &Rewarmer{
		Options: options, env: env, byName: map[string]*family{},
		storedKeys: keys("refilled"), failedKeys: keys("failed"), abandonedKeys: keys("dropped"),
		activeFamilies: factory.NewGauge(prometheus.GaugeOpts{Name: "lodestar_rewarm_families", Help: "Discarded families that the node is refilling."}),
	}
}

// RequestSweep follows a rise of a version floor. A sweep in progress continues, so that frequent discards cannot keep it from ending.
func (r *Rewarmer) RequestSweep() {
	r.needsSweep = true
	r.scheduleTick(stepInterval)
}

func (r *Rewarmer) scheduleTick(delay time.Duration) {
	if !r.isTicking {
		r.isTicking = true
		r.env.After(delay, r.handleTick)
	}
}

// handleTick takes one step of the sweep, and one step through the store for at most one family.
func (r *Rewarmer) handleTick() {
	r.isTicking = false
	r.advanceSweep()
	activeCount, steppedIndex := 0, -1
	for index, f := range r.families {
		if f.job != nil && r.sweepCount >= f.job.firstSweepCount && r.advanceJob(f, steppedIndex < 0) {
			steppedIndex = index
		}
		if f.job != nil {
			activeCount++
		}
	}
	if steppedIndex >= 0 {
		r.families = append(r.families[steppedIndex+1:], r.families[:steppedIndex+1]...)
	}
	r.activeFamilies.Set(float64(activeCount))
	if r.sweep != nil || r.needsSweep || steppedIndex >= 0 {
		r.scheduleTick(stepInterval)
	} else if activeCount > 0 {
		r.scheduleTick(idleInterval)
	}
}

func (r *Rewarmer) advanceSweep() {
	if r.sweep == nil && r.needsSweep {
		r.sweep, r.needsSweep = new(store.SweepCursor), false
	}
	if r.sweep != nil && !r.Store.SweepDiscarded(r.sweep, r.shouldKeep) {
		r.sweep = nil
		r.sweepCount++
	}
}

// shouldKeep reports whether to refill a discarded entry. A discard of all families names none, so the entries show which have had one.
func (r *Rewarmer) shouldKeep(key []byte, floor keyspace.Version, rank store.Rank) bool {
	f := r.ensureFamily(keyspace.GetFamily(key))
	if f != nil && f.floor != floor {
		f.recordDiscard(r.env.Now(), floor)
	}
	if f == nil || rank < f.minRank {
		r.abandonedKeys.Inc()
		return false
	}
	if f.job == nil {
		f.job = newJob(r.env.Now(), r.sweepCount+1)
		if r.needsSweep {
			f.job.firstSweepCount++ // This sweep may have begun before the discard.
		}
		r.Logger.Info("refilling a discarded family", "family", f.name, "repeated_discards", f.repeatCount)
	}
	f.job.addRank(rank)
	return true
}

// ensureFamily returns nil if the family is not refilled.
func (r *Rewarmer) ensureFamily(name []byte) *family {
	f := r.byName[string(name)]
	if f == nil && len(r.families) < maxFamilyCount && r.MaxFillCount > 0 {
		f = &family{name: string(name)}
		r.byName[f.name], r.families = f, append(r.families, f)
	}
	return f
}
