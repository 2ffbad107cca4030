package cache

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/knownissue"
)

// The node is cut off from the log as it resumes, and its clock has omitted the pause.
func TestPauseThatTheClockOmitsEndsTheProof(t *testing.T) {
	const pauseDuration = 5 * time.Second
	f := startFleetWithProduct(t, 1)
	owner := f.nodes["r0-0"]
	owner.process.Pause()
	f.backend.withoutRecords, f.backend.withoutHeads = []string{"r0-0"}, []string{"r0-0"}
	f.write(priceKey)
	f.run(pauseDuration)
	owner.process.StepClock(-pauseDuration)
	owner.process.DelayTimers(pauseDuration)
	owner.process.Resume()
	var symptom error
	if result := owner.get(priceKey).wait(); result.Status == frontend.StatusOK && result.Version == 1 {
		symptom = fmt.Errorf("version 1 is served %v after it was replaced", pauseDuration)
	}
	knownissue.ExpectFailure(t, symptom)
}
