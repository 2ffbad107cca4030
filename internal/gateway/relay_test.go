package gateway

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
)

func (f *fixture) startSet(session *frontend.Session, key string) *frontend.Result {
	result := f.submit(frontend.Request{Operation: frontend.OperationSet, Key: []byte(key), Session: session})
	f.world.Run(time.Millisecond)
	return result
}

func (f *fixture) expectRelayedCount(expected int) {
	f.Helper()
	if len(f.operations) != expected {
		f.Fatalf("%d relayed writes are in flight, expected %d", len(f.operations), expected)
	}
}

func TestRelayedWriteDoesNotOvertakeDirectOne(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	for range 2 {
		f.backend.Pause()
		direct := f.startSet(session, testKey)
		f.world.Run(600 * time.Millisecond)
		successor := f.startSet(session, testKey)
		f.expectRelayedCount(0)
		f.expectStatus(successor, frontend.StatusRefused)

		f.startSet(session, "other")
		f.startSet(new(frontend.Session), testKey)
		f.expectRelayedCount(2)
		f.operations = nil
		f.backend.Resume()
		f.world.Run(100 * time.Millisecond)
		f.expectStatus(direct, frontend.StatusOK)
		session = new(frontend.Session)
	}
}

func TestWriteIsRelayedOnceItsPredecessorIsUnknown(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.backend.Pause()
	direct := f.startSet(session, testKey)
	f.world.Run(600 * time.Millisecond)
	f.startSet(session, testKey)
	f.world.Run(400 * time.Millisecond)
	f.expectStatus(direct, frontend.StatusUnknown)
	f.expectStatus(f.startSet(session, testKey), frontend.StatusPending)
	f.expectRelayedCount(1)
}

func TestDirectWriteDoesNotOvertakeRelayedOne(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.backend.Pause()
	f.world.Run(600 * time.Millisecond)
	f.startSet(session, testKey)
	f.backend.Resume()
	f.world.Run(100 * time.Millisecond)
	successor := f.startSet(session, testKey)
	f.world.Run(100 * time.Millisecond)
	f.expectStatus(successor, frontend.StatusPending)
	f.expectRelayedCount(1)
	f.answerOperation(makeAnswer(startHead+1, 0))
	f.answerOperation(makeAnswer(startHead+2, 0))
	f.expectStatus(successor, frontend.StatusOK)
}
