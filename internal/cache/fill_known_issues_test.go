package cache

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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

func TestRestartedRegionDoesNotWaitForAnOwnerThatIsBehindTheLog(t *testing.T) {
	f := startFleet(t, 2)
	f.writeUnseen(priceKey)
	f.nodes["r1-0"].get(priceKey).expectFresh(1, frontend.SourceOrigin)
	f.stopRecords("r1-0")
	f.writeUnseen(priceKey)
	f.run(3 * time.Second)
	node := f.startNode("r0-0", vfs.NewMem())
	f.waitUntil(2*time.Second, "ready", node.IsReady)
	expectKnownRefusal(t, node.get(priceKey))
}
