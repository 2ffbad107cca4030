package cdc

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/task"
)

// stubSession has the methods that markers need.
type stubSession struct {
	Session
	confirmationErr, connectionErr error
}

func (s *stubSession) BeginConfirmation() Confirmation {
	return func(Snapshot, time.Time) error { return s.confirmationErr }
}

func (s *stubSession) CheckMarkerConnection() error { return s.connectionErr }

func newTestSession(t *testing.T, source Session) *session {
	limits := new(limitHolder)
	limits.Store(&DefaultLimits)
	return &session{ctx: t.Context(), scheduler: task.System{}, limits: limits, source: source, markers: newMarkerQueue(task.System{})}
}

func TestProgressNeedsAnAppliedAndConfirmedMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := new(stubSession)
		s := newTestSession(t, source)
		close(s.markers.requestMarker().committed)
		if index, err := s.awaitEvidence(); !errors.Is(err, ErrBehind) {
			t.Fatalf("awaitEvidence = %d, %v, expected ErrBehind for a marker that is only committed", index, err)
		}
		applied := s.markers.requestMarker()
		applied.progress.Index = 7
		close(applied.applied)
		if index, err := s.awaitEvidence(); index != 7 || err != nil {
			t.Fatalf("awaitEvidence = %d, %v, expected index 7", index, err)
		}
		source.confirmationErr = errors.New("the server was replaced")
		if index, err := s.awaitEvidence(); !errors.Is(err, source.confirmationErr) {
			t.Fatalf("awaitEvidence = %d, %v, expected the error of the confirmation", index, err)
		}
	})
}

func TestOnlyAnExpiredMarkerIsRepeatedWithinMinRequestTimeout(t *testing.T) {
	for _, test := range []struct {
		minTimeout, expected time.Duration
		confirmationErr      error
	}{
		{DefaultLimits.MinRequestTimeout, EvidenceTimeout, nil},
		{3 * EvidenceTimeout, 3 * EvidenceTimeout, nil},
		{3 * EvidenceTimeout, 0, errors.New("the server was replaced")},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, startedAt := newTestSession(t, &stubSession{confirmationErr: test.confirmationErr}), time.Now()
			s.limits.Store(&Limits{MinRequestTimeout: test.minTimeout})
			close(s.markers.requestMarker().committed)
			if _, err := s.awaitProgress(); !errors.Is(err, cmp.Or(test.confirmationErr, ErrBehind)) || time.Since(startedAt) != test.expected {
				t.Errorf("awaitProgress = %v after %v, expected the failure of %+v", err, time.Since(startedAt), test)
			}
		})
	}
}

func TestDeferredKeyWaitsForAnotherMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSession(t, new(stubSession))
		go func() {
			for _, deferredKeys := range []map[string]bool{{"body:3": true}, nil} {
				<-s.markers.demand
				m := s.markers.takeNext()
				m.progress.Index, m.deferredKeys = keyspace.Index(m.id), deferredKeys
				close(m.committed)
				close(m.applied)
			}
		}()
		progress, err := s.awaitProgress([]byte("body:2"), []byte("body:3"))
		if s.markers.requestMarker(); progress.Index != 2 || err != nil {
			t.Errorf("awaitProgress = %+v, %v, expected the progress of the second marker", progress, err)
		}
		if keys := s.markers.outstanding[len(s.markers.outstanding)-1].keys; len(keys) != 1 || string(keys[0]) != "body:3" {
			t.Errorf("the last marker has the keys %q, expected only the deferred one", keys)
		}
	})
}

func TestConnectionIsCheckedWhileNoMarkerMayBeEmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		markers, source := newMarkerQueue(task.System{}), &stubSession{connectionErr: errors.New("the server is shutting down")}
		for range maxOutstandingMarkers {
			markers.takeNext()
		}
		if err := markers.emitNextMarker(source); !errors.Is(err, source.connectionErr) {
			t.Fatalf("emitNextMarker = %v, expected the error of the connection", err)
		}
	})
}

func TestSkippedMarkersAreADiscontinuity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		markers := newMarkerQueue(task.System{})
		for range maxOutstandingMarkers {
			markers.takeNext()
		}
		time.Sleep(EvidenceTimeout)
		overdue := markers.takeNext()
		if overdue == nil || markers.takeNext() != nil {
			t.Fatal("takeNext returned none or two, expected one marker after EvidenceTimeout")
		}
		if _, err := markers.takeReceived(overdue.id); !errors.Is(err, ErrDiscontinuous) {
			t.Fatalf("takeReceived = %v, expected ErrDiscontinuous", err)
		}
	})
}

func TestMarkersContinueOnlyWhileTheServerIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		markers := newMarkerQueue(task.System{})
		for count := range 2 * maxOutstandingMarkers {
			if markers.takeNext() == nil {
				t.Fatalf("takeNext = nil with %d markers at the server, expected another", count)
			}
			time.Sleep(laggingMarkerInterval)
		}
		markers.receivedID.Store(1)
		if markers.takeNext() != nil {
			t.Fatal("takeNext returned a marker, expected none while the applier is behind")
		}
	})
}

func TestTimedOutRequestsLeaveNoKeysInMarkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSession(t, new(stubSession))
		var requests sync.WaitGroup
		for index := range 100 {
			requests.Go(func() { _, _ = s.awaitProgress([]byte("body:1"), []byte("body:2")) })
			if time.Sleep(EvidenceTimeout / 10); index == 20 {
				s.markers.takeNext()
			}
		}
		synctest.Wait()
		s.markers.mutex.Lock()
		keys := slices.Clone(s.markers.next.keys)
		s.markers.mutex.Unlock()
		// The last 9 requests still wait.
		if len(keys) != 2*9 || slices.ContainsFunc(keys, func(key []byte) bool { return key == nil }) {
			t.Errorf("the next marker has the keys %q, expected those of 9 requests", keys)
		}
		requests.Wait()
		if keyCount := len(s.markers.next.keys) + len(s.markers.outstanding[0].keys); keyCount != 0 {
			t.Errorf("the markers have %d keys after the last request, expected 0", keyCount)
		}
	})
}
