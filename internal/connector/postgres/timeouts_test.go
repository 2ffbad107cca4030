package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// A stall of the host expires the product's timeouts of 1 to 2 s, and a request is then rightly refused or unknown.
// So a testFleet has raised ones, and a check that needs a timeout calls useDefaultTimeouts.
const (
	raisedTimeout = 30 * time.Second
	// nodeTimeout is the node's timeout for each read, which the fixture repeats after a refusal, and for a write under useDefaultTimeouts.
	nodeTimeout = 5 * time.Second
)

// raiseStatementTimeouts is for the whole package, because no test is about the server's timeouts. statementTimeout remains.
func raiseStatementTimeouts() {
	for _, settings := range []map[string]string{readSettings, writeSettings} {
		settings["statement_timeout"] = fmt.Sprint(raisedTimeout.Milliseconds())
	}
}

// useDefaultTimeouts gives each origin of the fleet, also a later one, the timeouts of production until restore is called.
func (f *testFleet) useDefaultTimeouts() (restore func()) {
	previous := f.hasDefaultTimeouts.Swap(true)
	f.applyTimeouts()
	return func() {
		f.hasDefaultTimeouts.Store(previous)
		f.applyTimeouts()
	}
}

func (f *testFleet) applyTimeouts() {
	timeout := raisedTimeout
	if f.hasDefaultTimeouts.Load() {
		timeout = 0
	}
	for _, backend := range f.backends {
		setMinRequestTimeout(backend, timeout)
	}
}

func setMinRequestTimeout(backend *cdc.Backend, timeout time.Duration) {
	backend.ChangeLimits(func(l *cdc.Limits) { l.MinRequestTimeout = timeout })
}

// attemptProgress waits for one marker, with the timeouts of production.
func (f *testFleet) attemptProgress() error {
	defer f.useDefaultTimeouts()()
	_, err := f.backend.AwaitProgress()
	return err
}

// attemptReadAtOrigin is readAtOrigin with the timeouts of production.
func (f *testFleet) attemptReadAtOrigin(key string) (origin.Row, error) {
	defer f.useDefaultTimeouts()()
	return f.readAtOrigin(key)
}

// awaitProgress also outlasts otherAddressTimeout, which refuses one marker before the address counts as down.
func (f *testFleet) awaitProgress() error {
	ctx, cancel := context.WithCancel(f.Context())
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() { f.expectNoStandbyOutage(ctx) })
	defer f.checkAwaitedStandbys()
	for deadline := time.Now().Add(raisedTimeout); ; {
		if _, err := f.backend.AwaitProgress(); !errors.Is(err, context.DeadlineExceeded) || time.Now().After(deadline) {
			return err
		}
	}
}

// awaitedStandbyFilter takes the last report of target, which is nil for a standby outside url.
type awaitedStandbyFilter func(target string, report *hostReport) bool

// restrictAwaitedStandbys makes awaitProgress fail the test if a marker depends on a standby that mayBeAwaited rejects, however short the wait.
func (f *testFleet) restrictAwaitedStandbys(mayBeAwaited awaitedStandbyFilter) {
	f.mayBeAwaited.Store(&mayBeAwaited)
}

func (f *testFleet) checkAwaitedStandbys() bool {
	monitor := f.connector.getStandbyMonitor()
	if monitor == nil || f.mayBeAwaited.Load() == nil {
		return true
	}
	var unexpected []string
	err := monitor.lineage.applyChange(func(l *lineage) {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		mayBeAwaited := *f.mayBeAwaited.Load()
		unexpected = slices.DeleteFunc(l.standbys.listAwaited(), func(target string) bool { return mayBeAwaited(target, monitor.reports[target]) })
	})
	if err != nil || len(unexpected) > 0 {
		f.Errorf("markers wait for %q (error: %v), expected no wait for them", unexpected, err)
		return false
	}
	return true
}

// expectNoStandbyOutage fails the test if a marker outlasts cdc.EvidenceTimeout for a standby that is down, and not only late.
// It counts ticks, because a stall of the host drops those.
func (f *testFleet) expectNoStandbyOutage(ctx context.Context) {
	const interval = 20 * time.Millisecond
	outage := missingStandbyDelay
	for range clock.Ticks(ctx, interval) {
		if !f.checkAwaitedStandbys() {
			return
		}
		for _, standby := range f.connector.getStandbyMonitor().listMissing() {
			if errors.Is(standby.cause, errStandbyBehind) || errors.Is(standby.cause, errNoReply) || errors.Is(standby.cause, context.DeadlineExceeded) {
				continue
			}
			if outage += interval; outage > cdc.EvidenceTimeout {
				f.Errorf("a marker has waited for %v, expected no wait for %s: %v", outage, standby.target, standby.cause)
				return
			}
			break
		}
	}
}
