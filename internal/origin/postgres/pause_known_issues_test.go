package postgres

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
)

// isWaitingAfterTwoPauses reports whether requests wait for a silent server, after secondPause has interrupted the wait that follows a pause.
func isWaitingAfterTwoPauses(secondPause time.Duration) bool {
	tracker := &replyTracker{minSilence: 2 * otherHostTimeout}
	for _, interval := range []time.Duration{otherHostTimeout, otherHostTimeout, time.Minute, secondPause} {
		tracker.expectReply(time.Now())
		time.Sleep(interval)
	}
	_, remaining := tracker.expectReply(time.Now())
	return remaining > 0
}

func TestShortSecondPauseEndsNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var symptom error
		if !isWaitingAfterTwoPauses(650 * time.Millisecond) {
			symptom = errors.New("the wait ended, although the process could not read a reply during it")
		}
		knownissue.ExpectFailure(t, symptom)
	})
}

func TestRequestsProceedBetweenRepeatedPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker, symptom := &replyTracker{minSilence: 2 * otherHostTimeout}, errors.New("every request waited for the silent server")
		for range 10 {
			for _, interval := range []time.Duration{200 * time.Millisecond, time.Second} {
				if _, remaining := tracker.expectReply(time.Now()); remaining <= 0 {
					symptom = nil
				}
				time.Sleep(interval)
			}
		}
		knownissue.ExpectFailure(t, symptom)
	})
}
