package cache

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
)

func TestRefusedKeysDoNotLimitOtherMissesOfTheirFamily(t *testing.T) {
	f := startFleet(t, 1)
	owner := f.nodes["r0-0"]
	f.writeUnseen(priceKey)
	editMessages(f, func(reply *wire.FetchReply) {
		if reply.Version > 0 {
			*reply = wire.FetchReply{ID: reply.ID, Status: wire.FetchRefused, RetryAfter: time.Second, Reason: frontend.ReasonOriginRefused + ": the value exceeds the limit"}
		}
	})
	for index := range 2000 {
		owner.get(priceKey).expectStatus(frontend.StatusRefused)
		f.run(time.Millisecond)
		if index%100 == 99 {
			owner.get(fmt.Sprint(priceKey, index)).expectAbsent(0)
		}
	}
}

func TestMissOfLaggingFamilyReachesOriginDespiteRemoteEntry(t *testing.T) {
	f := startFleet(t, 2)
	f.writeUnseen(priceKey)
	f.nodes["r1-0"].get(priceKey).expectFresh(1, frontend.SourceOrigin)
	f.backend.laggingFamilies = []string{"price"}
	f.run(3 * time.Second)
	f.nodes["r0-0"].get(priceKey).expectFresh(1, frontend.SourceOrigin)
}

func TestAbsentKeysWithVersionsLowerSessionPriority(t *testing.T) {
	f := startFleet(t, 1)
	editMessages(f, func(reply *wire.FetchReply) { reply.Version = discardVersion })
	session := new(frontend.Session)
	for index := range 500 {
		f.nodes["r0-0"].start(frontend.Request{Key: fmt.Append(nil, priceKey, index), Session: session}).expectAbsent(discardVersion)
	}
	if !session.IsLowPriority() {
		t.Fatal("IsLowPriority = false, expected true")
	}
}

func TestRepeatedChangesOfOneKeyDoNotGrowRestoredStore(t *testing.T) {
	measureRestoredBytes := func(writeCount int) int64 {
		f := startFleet(t, 1)
		f.memoryLimit = 1 << 30
		f.run(6 * time.Second)
		for range writeCount {
			f.write(priceKey)
		}
		f.run(6 * time.Second)
		node := f.startNode("r0-0", f.nodes["r0-0"].disk)
		f.waitUntil(5*time.Second, "the restored node", node.isWarm)
		return node.partitions.store.GetStats().ResidentBytes
	}
	if actual, expected := measureRestoredBytes(100), measureRestoredBytes(1); actual != expected {
		t.Fatalf("resident bytes = %d after 100 writes, expected %d as after one", actual, expected)
	}
}
