package gateway

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
)

func TestWallClockStepEndsAHotCopy(t *testing.T) {
	f := startFixture(t)
	f.startHotFill()
	f.answerOperation(makeAnswer(startHead, 0))
	f.world.Run(time.Millisecond)
	f.expectStatus(f.read(), frontend.StatusOK)
	f.process.StepWallClock(time.Minute)
	f.expectStatus(f.read(), frontend.StatusPending)
	f.answerOperation(makeAnswer(startHead, 0))
	f.expectStatus(f.read(), frontend.StatusOK)
}

func TestReadAfterAWallClockStepTakesNoEarlierAnswer(t *testing.T) {
	f := startFixture(t)
	earlier := f.read()
	f.world.Run(time.Millisecond)
	f.process.StepWallClock(time.Minute)
	later := f.read()
	f.answerOperation(makeAnswer(startHead, 0))
	f.expectStatus(earlier, frontend.StatusOK)
	f.expectStatus(later, frontend.StatusPending)
	f.answerOperation(makeAnswer(startHead, 0))
	f.expectStatus(later, frontend.StatusOK)
}
