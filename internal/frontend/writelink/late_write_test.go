package writelink

import (
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
)

func (f *fixture) writeKey(key byte, session *frontend.Session, timeout, duration time.Duration) {
	f.client.Do(func() {
		f.writer.StartWrite(&frontend.Request{Operation: frontend.OperationSet, Key: []byte{key}, Session: session}, f.client.Now().Add(timeout))
	})
	f.world.Run(duration)
}

func applySilently(byte) *wire.WriteReply { return nil }

func TestWriteThatMayHaveWaitedThroughAPauseIsRefused(t *testing.T) {
	for pause, expected := range map[time.Duration]string{500 * time.Millisecond: "ab", 1001 * time.Millisecond: "b", time.Minute: "b"} {
		f := startFixture(t)
		f.client.Pause()
		f.world.Run(pause)
		f.client.Resume()
		f.writeKeys("a", 1100*time.Millisecond)
		f.writeKeys("b", 100*time.Millisecond)
		f.expectApplied(expected)
	}
}

func TestSessionWaitsForTheDeadlineOfItsUnknownWrite(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.answer = applySilently
	f.writeKey('a', session, time.Second, 50*time.Millisecond)
	f.client.ResetConnections()
	f.answer = acceptWrite
	f.world.Run(550 * time.Millisecond)
	f.expectStatus("a", frontend.StatusUnknown)
	f.writeKey('b', session, time.Second, 0)
	f.writeKey('c', new(frontend.Session), time.Second, 450*time.Millisecond)
	f.writeKey('d', session, time.Second, 100*time.Millisecond)
	f.expectStatus("b", frontend.StatusRefused)
	f.expectApplied("acd")
}

func (f *fixture) restartOrigin(answer func(byte) *wire.WriteReply) {
	f.answer = announceExit
	f.writeKeys("x", 1100*time.Millisecond)
	f.origin.Kill()
	f.startOrigin(answer)
	f.world.Run(500 * time.Millisecond)
}

func TestShortTimeoutEndsTheHold(t *testing.T) {
	f := startFixture(t)
	f.restartOrigin(acceptWrite)
	f.writeKey('a', nil, 200*time.Millisecond, 200*time.Millisecond)
	f.expectStatus("a", frontend.StatusOK)
}

func TestExpiredTrialDoesNotExtendTheHold(t *testing.T) {
	f := startFixture(t)
	f.restartOrigin(applySilently)
	f.writeKeys("a", 1100*time.Millisecond)
	f.answer = acceptWrite
	f.writeKeys("bc", 200*time.Millisecond)
	f.expectStatus("bc", frontend.StatusOK)
}

func TestHoldNeedsNoPendingWrite(t *testing.T) {
	f := startFixture(t)
	f.answer = announceExit
	f.writeKeys("a", 1100*time.Millisecond)
	if !f.writer.IsHolding() {
		t.Error("IsHolding = false after the announcement, expected true")
	}
	if f.world.Run(maxRestartDuration); f.writer.IsHolding() {
		t.Error("IsHolding = true after maxRestartDuration, expected false")
	}
}

func TestWriteWhoseQueueSpansAPauseIsRefused(t *testing.T) {
	f := startFixture(t)
	f.client.Pause()
	f.world.Run(time.Minute)
	f.client.Resume()
	resumedAt := f.client.Now()
	f.world.Run(3 * time.Second)
	f.client.Do(func() {
		for key, startedAt := range []clock.Instant{resumedAt.Add(-time.Minute), resumedAt, resumedAt.Add(2 * time.Second)} {
			f.writer.StartWrite(&frontend.Request{Operation: frontend.OperationSet, Key: []byte{'a' + byte(key)}, QueueStartedAt: startedAt}, f.client.Now().Add(time.Second))
		}
	})
	f.world.Run(100 * time.Millisecond)
	f.expectApplied("c")
}
