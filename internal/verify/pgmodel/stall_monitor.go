package pgmodel

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	stallProbeInterval = 20 * time.Millisecond
	// minStallDuration is a tenth of the request timeout, because a STRICT miss waits for about ten wake-ups and syncs.
	minStallDuration = 100 * time.Millisecond
	// stallRecoveryTime is the promised recovery time of 3 s, and the timeout of a read that starts at its end.
	stallRecoveryTime = 4 * time.Second
)

// stallMonitor records when the machine delays a timer or a synced write. It observes neither the fleet
// nor the database, so it tells their refusals from those that other load on the machine causes.
type stallMonitor struct {
	mutex sync.Mutex
	// probeDueAt is when the current probe would end on an idle machine.
	probeDueAt time.Time
	stalls     []stall
}

type stall struct{ startedAt, endedAt time.Time }

// runProbes writes a file in directory until ctx ends.
func (m *stallMonitor) runProbes(ctx context.Context, directory string) error {
	file, err := os.OpenFile(filepath.Join(directory, "stall-probe"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	for m.startProbe(time.Now()); err == nil && clock.Sleep(ctx, stallProbeInterval) == nil; m.startProbe(time.Now()) {
		_, err = file.Write([]byte{0})
	}
	return errors.Join(err, file.Close())
}

// startProbe also ends the previous probe.
func (m *stallMonitor) startProbe(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isProbeLateLocked(now) {
		m.stalls = append(m.stalls, stall{startedAt: m.probeDueAt, endedAt: now})
	}
	m.probeDueAt = now.Add(stallProbeInterval)
}

func (m *stallMonitor) isProbeLateLocked(now time.Time) bool {
	return !m.probeDueAt.IsZero() && now.Sub(m.probeDueAt) >= minStallDuration
}

// hasRecentStall reports whether the machine stalled within stallRecoveryTime before repliedAt.
func (m *stallMonitor) hasRecentStall(repliedAt time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isProbeLateLocked(repliedAt) || slices.ContainsFunc(m.stalls, func(s stall) bool {
		return s.startedAt.Before(repliedAt) && repliedAt.Sub(s.endedAt) < stallRecoveryTime
	})
}
