package postgres

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/postgres/postgrestest"
	"example.com/lodestar/internal/verify/knownissue"
)

// listBehindProxy stops the origin, and makes url list the primary and then the returned proxy of server.
func (f *testFleet) listBehindProxy(server *postgrestest.Server) *testProxy {
	f.stopOrigin()
	proxy := f.startProxy()
	proxy.target.Store(server)
	proxyURL, err := url.Parse(f.config.URL)
	f.requireNoError(err)
	f.startProxy()
	f.config.URL = strings.Replace(f.config.URL, "/postgres?", ","+proxyURL.Host+"/postgres?", 1)
	return proxy
}

// pausePostmaster delays the logins to server until the returned function is called.
func (f *testFleet) pausePostmaster(server *postgrestest.Server) func() {
	var processID int
	_, err := fmt.Sscan(f.executeAt(server, "SELECT pg_read_file('postmaster.pid')"), &processID)
	f.requireNoError(err)
	f.requireNoError(syscall.Kill(processID, syscall.SIGSTOP))
	return func() { f.requireNoError(syscall.Kill(processID, syscall.SIGCONT)) }
}

func TestPromotionOfASlowStandbyStopsProgressAtOnce(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startStandby()
	proxy := f.listBehindProxy(standby)
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	proxy.delay.Store(int64(3 * otherHostTimeout))
	f.waitForStatus("replies slowly")
	f.executeAt(standby, "SELECT pg_promote()")
	if _, err := f.backend.AwaitProgress(); err == nil {
		t.Fatal("AwaitProgress = nil, expected an error after the promotion")
	}
}

func TestNewAddressOfANameStopsProgressAtOnce(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	proxy := f.listBehindProxy(f.startPromotedStandby())
	successor := proxy.target.Swap(f.server)
	s, m := f.startMonitoredSession()
	proxy.target.Store(successor)
	s.monitors.Store(new([]*endpointMonitor))
	s.startMonitors([]endpoint{s.server.endpoint}, func(context.Context, *config.Postgres) ([]endpoint, error) {
		return []endpoint{s.server.endpoint, m.endpoint}, nil
	})
	// On a busy machine, neither the resolver nor the new endpoint may count as slow or silent.
	resolveNames := s.resolutions.run
	s.resolutions.timeout, s.resolutions.run = testTimeout, func() {
		resolveNames()
		added := &(*s.monitors.Load())[0].replies
		added.mutex.Lock()
		added.minSilence = testTimeout
		added.mutex.Unlock()
		added.recordReply()
	}
	if s.checkOtherHosts() == nil || !errors.Is(context.Cause(s.ctx), errSuperseded) {
		t.Fatalf("the session's failure is %v, expected errSuperseded before checkOtherHosts returns", context.Cause(s.ctx))
	}
}

func TestRequestsWaitForASlowServerAndOnceForASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fast, minSilence, silent = time.Millisecond, 500 * time.Millisecond, time.Duration(0)
		tracker := &replyTracker{minSilence: minSilence}
		for index, step := range []struct {
			roundTrip, expectedWait time.Duration
			expectedErr             error
		}{
			{fast, fast, nil}, {silent, minSilence + 2*fast, nil}, {silent, 0, nil}, {time.Second, 0, nil}, {time.Second, time.Second, nil},
			{3 * time.Second, evidenceTimeout, errSlowHost}, {3 * time.Second, evidenceTimeout, errSlowHost},
			{silent, evidenceTimeout, errSlowHost},
			// No request has seen the end of that wait, as after a pause of the process.
			{silent, minSilence / 2, nil}, {silent, 0, nil}, {fast, 0, nil}, {silent, minSilence + 2*fast, nil},
		} {
			startedAt := time.Now()
			if step.roundTrip != silent {
				time.AfterFunc(step.roundTrip, func() { tracker.recordIdentity(startedAt, step.roundTrip) })
			}
			if err := tracker.awaitIdentity(t.Context(), startedAt, new(dial)); !errors.Is(err, step.expectedErr) || time.Since(startedAt) != step.expectedWait {
				t.Errorf("request %d returned %v after %v, expected %v after %v", index, err, time.Since(startedAt), step.expectedErr, step.expectedWait)
			}
			for range 2 * roundTripRetention / minSilence {
				if time.Sleep(minSilence); step.roundTrip == silent && step.expectedErr == nil {
					if _, remaining := tracker.expectReply(time.Now()); remaining > 0 {
						t.Errorf("remaining = %v after request %d, expected no further wait while requests continue", remaining, index)
					}
				}
			}
		}
	})
}

func TestServerThatIsCutOffAgainDelaysRequestsBelowEvidenceTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := &newEndpointMonitor(&session{ctx: t.Context()}, endpoint{}).replies
		for _, roundTrip := range []time.Duration{8 * time.Second, time.Millisecond} {
			time.Sleep(roundTrip)
			tracker.recordIdentity(time.Now().Add(-roundTrip), roundTrip)
		}
		const expectedWait = 1500 * time.Millisecond
		startedAt := time.Now()
		if err := tracker.awaitIdentity(t.Context(), startedAt, new(dial)); err != nil || time.Since(startedAt) != expectedWait {
			t.Errorf("awaitIdentity = %v after %v, expected nil after %v", err, time.Since(startedAt), expectedWait)
		}
	})
}

// The first sleep stands for a pause of the process between the start of a wait and its timer.
func TestPauseOfTheOriginEndsNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker, requestedAt := &replyTracker{minSilence: time.Second}, time.Now()
		tracker.expectReply(requestedAt)
		time.Sleep(time.Minute)
		if _, remaining := tracker.expectReply(time.Now()); remaining <= 0 {
			t.Errorf("remaining = %v, expected a further wait", remaining)
		}
		check := &timedCheck{timeout: time.Second, run: func() { time.Sleep(time.Second / 2) }}
		attempt := check.queueRun()
		if check.awaitRun(attempt, requestedAt); check.isSlow.Load() {
			t.Error("isSlow is true, expected awaitRun to wait for the run")
		}
		<-attempt.done
	})
}

// The lineage's mutex stands for a slow sync of the origin's disk.
func TestReplyThatWaitsForTheLineageIsNoSilence(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startListedStandby()
	f.stopOrigin()
	s, m := f.startMonitoredSession()
	m.replies = replyTracker{minSilence: 10 * time.Millisecond}
	f.executeAt(standby, "SELECT pg_promote()")
	s.lineage.mutex.Lock()
	defer s.lineage.mutex.Unlock()
	query := m.queueQuery()
	f.waitUntil("checkIdentity has the reply", func() bool {
		isFree := s.closeMutex.TryLock()
		if isFree {
			s.closeMutex.Unlock()
		}
		return !isFree
	})
	if m.replies.awaitIdentity(s.ctx, time.Now(), query) == nil {
		t.Fatal("awaitIdentity = nil, expected an error while the reply is unchecked")
	}
}

func TestConsecutiveStallsOfAServerFailNoProof(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		const stallDuration = 3500 * time.Millisecond
		tracker := &newEndpointMonitor(&session{ctx: t.Context()}, endpoint{}).replies
		tracker.recordIdentity(time.Now().Add(-stallDuration), stallDuration)
		symptom = tracker.awaitIdentity(t.Context(), time.Now(), new(dial))
	})
	knownissue.ExpectFailure(t, symptom)
}

func TestSilenceFromBeforeAPauseOfTheOriginExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 400 * time.Millisecond
		tracker := &replyTracker{minSilence: time.Second, lastRoundTrip: roundTrip}
		for round := range 2 {
			for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += 100 * time.Millisecond {
				if _, remaining := tracker.expectReply(time.Now()); elapsed == 0 && remaining <= 2*roundTrip || elapsed >= 2*time.Second && remaining > 0 {
					t.Errorf("remaining = %v at %v of round %d, expected a wait of two round trips, and only at the start", remaining, elapsed, round)
				}
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(2 * time.Second)
		}
	})
}

func TestRequestChecksAHostWhileEarlierDialsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectTimeout = 30 * time.Second
		reachableAt := time.Now().Add(connectTimeout / 2)
		check := &timedCheck{timeout: otherHostLoginTimeout, run: func() {
			if time.Now().Before(reachableAt) {
				time.Sleep(connectTimeout)
			}
		}}
		for ; time.Now().Before(reachableAt); time.Sleep(resolveInterval) {
			check.queueRun()
		}
		var symptom error
		select {
		case <-check.queueRun().done:
		case <-time.After(evidenceTimeout):
			symptom = errors.New("no dial started, expected one to the reachable host")
		}
		time.Sleep(connectTimeout)
		knownissue.ExpectFailure(t, symptom)
	})
}
