package routing

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
)

const millisecond = clock.Instant(time.Millisecond)

var testTimeouts = Timeouts{Connect: time.Second, Silence: 2 * time.Second}

func expectAction(t *testing.T, l *Link, now clock.Instant, expected Action) {
	t.Helper()
	if action, _ := l.PlanAction(now, testTimeouts); action != expected {
		t.Fatalf("action at %v = %d, expected %d", time.Duration(now), action, expected)
	}
}

func TestPingIsOverdueAfterRoundTripMarginPauseAndQueue(t *testing.T) {
	for _, test := range []struct {
		pause, queueDelay time.Duration
		expectedAt        clock.Instant
	}{{0, 0, 180}, {40 * time.Millisecond, 0, 220}, {0, 200 * time.Millisecond, 380}} {
		var l Link
		l.RecordDial(0)
		l.RecordPong(30 * millisecond)
		l.RecordPing(100 * millisecond)
		l.DiscountPause(150*millisecond, test.pause)
		if l.DetectStall(test.expectedAt*millisecond, test.queueDelay, nil) || !l.DetectStall((test.expectedAt+1)*millisecond, test.queueDelay, nil) {
			t.Errorf("%+v: overdue at %v", test, time.Duration(l.GetOverdueAt()))
		}
		l.RecordPong(1000 * millisecond)
		if l.GetState() != StateOpen || l.GetRoundTrip() > 37*time.Millisecond {
			t.Errorf("state = %d and round trip = %v after one late pong, expected StateOpen and at most 37ms", l.GetState(), l.GetRoundTrip())
		}
	}
}

func TestLinkGivesUpSilentPeersAndRedialsWithBackoff(t *testing.T) {
	var l Link
	random, now := rand.New(rand.NewPCG(1, 1)), clock.Instant(0)
	for _, maxDelay := range []clock.Instant{20, 40, 80, 160, 250, 250} {
		l.RecordDial(now)
		l.RecordInput(now + 500*millisecond)
		expectAction(t, &l, now+999*millisecond, ActionNone)
		now += 1000 * millisecond
		expectAction(t, &l, now, ActionAbortDial)
		l.RecordDisconnect(now, random, MaxRedialDelay)
		expectAction(t, &l, now+maxDelay*millisecond/2-1, ActionNone)
		now += maxDelay * millisecond
		expectAction(t, &l, now, ActionDial)
	}
	l.RecordDial(now)
	l.RecordPong(now)
	now += 60_000 * millisecond
	expectAction(t, &l, now, ActionNone)
	l.RecordPing(now)
	l.RecordInput(now + 1000*millisecond)
	expectAction(t, &l, now+3000*millisecond, ActionNone)
	now += 3001 * millisecond
	expectAction(t, &l, now, ActionCloseSilent)
	l.RecordDisconnect(now, random, MaxRedialDelay)
	expectAction(t, &l, now+20*millisecond, ActionDial)
}

func TestHandshakeDelayedByAPauseIsNoRoundTrip(t *testing.T) {
	var l Link
	l.RecordDial(0)
	l.RecordPong(millisecond)
	l.RecordPing(100 * millisecond)
	l.RecordDisconnect(3600*millisecond, rand.New(rand.NewPCG(1, 1)), MaxRedialDelay)
	l.RecordDial(3700 * millisecond)
	l.RecordPong(5400 * millisecond)
	if roundTrip := l.GetRoundTrip(); roundTrip >= time.Second {
		t.Errorf("round trip = %v, expected less than the request timeout of 1s", roundTrip)
	}
}
