package main

import (
	"testing"

	"example.com/lodestar/internal/format/wire"
)

func TestInstanceIDIsEqualOnlyAfterTheFormerProcessHasEnded(t *testing.T) {
	// The directory's name is unique on this machine, so no concurrent test has the address.
	member := wire.Member{RPCAddr: t.TempDir() + ":7402"}
	formerID, unlockFormer := lockInstance(t.Context(), member)
	usedIDs := map[wire.InstanceID]bool{0: true, formerID: true}
	for range 2 {
		concurrentID, unlock := lockInstance(t.Context(), member)
		if unlock(); usedIDs[concurrentID] {
			t.Errorf("the ID beside a running process is %d, expected none of %v", concurrentID, usedIDs)
		}
		usedIDs[concurrentID] = true
	}
	unlockFormer()
	restartedID, unlock := lockInstance(t.Context(), member)
	if unlock(); restartedID != formerID {
		t.Errorf("the ID after a restart is %d, expected %d", restartedID, formerID)
	}
}
