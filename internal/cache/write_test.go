package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/routing"
)

func TestWriteWithoutAcknowledgementIsUnknownAndNotResent(t *testing.T) {
	f := startFleet(t, 1)
	node := f.nodes["r0-1"]
	f.blockInput("r0-1")
	node.setPrice().expectStatus(frontend.StatusUnknown)
	f.world.IsBlocked = nil
	f.run(time.Second)
	f.blockInput("r0-1")
	interrupted := node.setPrice()
	f.run(10 * time.Millisecond)
	node.process.ResetConnections()
	interrupted.expectStatus(frontend.StatusUnknown)
	node.setPrice().expectStatus(frontend.StatusRefused)
	f.world.IsBlocked = nil
	f.run(2 * time.Second)
	if version := node.setPrice().expectStatus(frontend.StatusOK).Version; version != 3 {
		t.Fatalf("version = %d, expected 3: each unknown write once, the refused one never", version)
	}
}

func TestWriteIsRefusedUnsentWhileOriginIsSilent(t *testing.T) {
	f := startFleet(t, 1)
	node := f.nodes["r0-1"]
	f.blockInput("r0-1")
	first := node.setPrice()
	f.run(routing.BriefStallDuration / 2)
	second := node.setPrice()
	f.run(routing.BriefStallDuration)
	if refused := node.setPrice().expectStatus(frontend.StatusRefused); refused.Reason != fill.ReasonNoOrigin {
		t.Fatalf("reason = %q, expected %q", refused.Reason, fill.ReasonNoOrigin)
	}
	f.world.IsBlocked = nil
	first.expectStatus(frontend.StatusOK)
	second.expectStatus(frontend.StatusOK)
	if version := node.setPrice().expectStatus(frontend.StatusOK).Version; version != 3 {
		t.Fatalf("version = %d, expected 3: the refused write is never applied", version)
	}
}

func TestWriteIsVisibleOnItsNodeBeforeItsRecord(t *testing.T) {
	for _, name := range []string{"r0-0", "r0-1"} {
		f := startFleet(t, 1)
		f.write(priceKey)
		f.run(time.Second)
		f.backend.withoutRecords = []string{"r0-0"}
		f.nodes[name].setPrice().expectStatus(frontend.StatusOK)
		f.nodes[name].get(priceKey).expectNotReplaced()
		f.backend.withoutRecords = nil
		f.nodes[name].get(priceKey).expectValue(2, false)
	}
}

func TestWrittenValueIsCachedUnlessOriginSendsOnlyInvalidations(t *testing.T) {
	f := startFleet(t, 1)
	f.backend.isPlain = true
	owner := f.nodes["r0-0"]
	owner.setPrice().expectStatus(frontend.StatusOK)
	owner.get(priceKey).expectFresh(1, frontend.SourceLocal)
	f.backend.isInvalidationOnly = true
	owner.setPrice().expectStatus(frontend.StatusOK)
	owner.get(priceKey).expectFresh(2, frontend.SourceOrigin)
}

func TestWriteInAnUnseenLogReturnsNoVersion(t *testing.T) {
	f := startFleet(t, 1)
	f.backend.withoutHeads, f.backend.logID = []string{"r0-0"}, 2
	f.nodes["r0-0"].setPrice().expectStatus(frontend.StatusUnknown)
}
