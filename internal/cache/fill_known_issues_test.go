package cache

import (
	"errors"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestSlowFillSurvivesOneEarlyWrite(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	f.run(time.Second)
	f.backend.originLatency = 600 * time.Millisecond
	read := f.nodes["r0-0"].get(priceKey)
	f.run(100 * time.Millisecond)
	f.writeUnseen(priceKey)
	expectKnownRefusal(t, read)
}

func TestAdmittedMissIsAnsweredWhileTheBudgetIsExhausted(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	owner := f.nodes["r0-0"]
	f.backend.originLatency = 220 * time.Millisecond
	admitted := owner.get(priceKey)
	f.run(10 * time.Millisecond)
	f.backend.originLatency, f.backend.refusesFetches = 0, true
	owner.get(catalogKey).expectStatus(frontend.StatusRefused)
	expectKnownRefusal(t, admitted)
}

func expectKnownRefusal(t *testing.T, read *call) {
	t.Helper()
	var symptom error
	if result := read.wait(); result.Status == frontend.StatusRefused {
		symptom = errors.New(result.Reason)
	}
	knownissue.ExpectFailure(t, symptom)
}
