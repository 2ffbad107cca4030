package gateway

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
)

func TestWriteIsUnknownOnlyFromItsDeadline(t *testing.T) {
	f := startFixture(t)
	f.backend.Pause()
	result := f.submit(frontend.Request{Operation: frontend.OperationSet, Deadline: f.GetNow().Add(70 * time.Millisecond)})
	f.world.Run(69 * time.Millisecond)
	f.expectStatus(result, frontend.StatusPending)
	f.world.Run(deadlineMargin + time.Millisecond)
	f.expectStatus(result, frontend.StatusUnknown)
}

func TestNoWriteIsRelayedAfterAPause(t *testing.T) {
	f := startFixture(t)
	f.backend.Pause()
	f.world.Run(600 * time.Millisecond)
	f.process.Pause()
	f.world.Run(2 * time.Second)
	f.process.Resume()
	f.expectStatus(f.startSet(new(frontend.Session), testKey), frontend.StatusRefused)
}

func TestWriteDoesNotFollowUnknownRelayedOneAtOnce(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.backend.Pause()
	f.world.Run(600 * time.Millisecond)
	f.startSet(session, testKey)
	queued := f.startSet(session, testKey)
	f.answerOperation(frontend.Result{Status: frontend.StatusUnknown})
	f.expectStatus(queued, frontend.StatusRefused)
	f.backend.Resume()
	f.world.Run(100 * time.Millisecond)
	f.expectStatus(f.startSet(session, "other"), frontend.StatusRefused)
}
