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

func TestWarmRegionDoesNotWaitForAnOwnerThatIsBehindTheLog(t *testing.T) {
	f := startFleetWithProduct(t, 3)
	f.stopRecords("r1-0")
	f.writeUnseen(priceKey)
	f.run(3 * time.Second)
	if !f.nodes["r1-0"].log.HasRecentHead() {
		t.Fatal("r1-0 has no recent head, expected it to lack only records")
	}
	expectKnownRefusal(t, f.nodes["r0-0"].get(priceKey))
}

func expectKnownRefusal(t *testing.T, read *call) {
	t.Helper()
	var symptom error
	if result := read.wait(); result.Status == frontend.StatusRefused {
		symptom = errors.New(result.Reason)
	}
	knownissue.ExpectFailure(t, symptom)
}
