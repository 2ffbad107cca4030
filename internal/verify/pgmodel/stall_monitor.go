package pgmodel

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
)

const (
	stallProbeInterval = 20 * time.Millisecond
	// minStallDuration is a tenth of the request timeout, because a STRICT miss waits for about ten wake-ups and syncs.
	minStallDuration = 100 * time.Millisecond
	// The cores are saturated if less than minIdleShare of their time in an idleSampleInterval is idle.
	// A timer is then still punctual, because the scheduler prefers a thread that has slept.
	idleSampleInterval = 250 * time.Millisecond
	minIdleShare       = 0.15
	// stallRecoveryTime is the promised recovery time of 3 s, and the timeout of a read that starts at its end.
	stallRecoveryTime = 4 * time.Second
)

// stallMonitor records when the machine delays a timer or a synced write, or has no idle core.
// It observes neither the fleet nor the database, but their own CPU use and syncs can cause a stall.
type stallMonitor struct {
	mutex sync.Mutex
	// probeDueAt is when the current probe would end on an idle machine.
	probeDueAt time.Time
	stalls     []stall
}

type stall struct{ startedAt, endedAt time.Time }

// runProbes returns once ctx ends. It writes a file in directory.
func (m *stallMonitor) runProbes(ctx context.Context, directory string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.sampleDelays(ctx, directory) })
	if runtime.GOOS == "linux" {
		group.Go(func() error { return m.sampleIdleTime(ctx) })
	}
	return group.Wait()
}

func (m *stallMonitor) sampleDelays(ctx context.Context, directory string) error {
	file, err := os.OpenFile(filepath.Join(directory, "stall-probe"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	for m.startProbe(time.Now()); err == nil && clock.Sleep(ctx, stallProbeInterval) == nil; m.startProbe(time.Now()) {
		_, err = file.Write([]byte{0})
	}
	return errors.Join(err, file.Close())
}

// sampleIdleTime records the intervals in which the cores of this process are saturated, until ctx ends. It needs /proc.
func (m *stallMonitor) sampleIdleTime(ctx context.Context) error {
	sampledAt := time.Now()
	earlierIdleTime, err := readIdleTime()
	for err == nil && clock.Sleep(ctx, idleSampleInterval) == nil {
		var idleTime time.Duration
		idleTime, err = readIdleTime()
		now := time.Now()
		m.recordIdleTime(sampledAt, now, idleTime-earlierIdleTime)
		sampledAt, earlierIdleTime = now, idleTime
	}
	return err
}

// readIdleTime returns the mean of the cores that this process may use.
func readIdleTime() (time.Duration, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	process, err := files.Self()
	if err != nil {
		return 0, err
	}
	status, statusErr := process.NewStatus()
	stat, statErr := files.Stat()
	var seconds float64
	for _, core := range status.CpusAllowedList {
		times := stat.CPU[int64(core)]
		seconds += (times.Idle + times.Iowait) / float64(len(status.CpusAllowedList))
	}
	return time.Duration(seconds * float64(time.Second)), errors.Join(statusErr, statErr)
}

func (m *stallMonitor) recordIdleTime(startedAt, endedAt time.Time, idleTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if idleTime.Seconds() < minIdleShare*endedAt.Sub(startedAt).Seconds() {
		m.stalls = append(m.stalls, stall{startedAt: startedAt, endedAt: endedAt})
	}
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
