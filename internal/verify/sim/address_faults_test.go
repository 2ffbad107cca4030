package sim

import (
	"testing"
	"time"

	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

func TestNameConflictIsExcusedOnlyWithinALeaseOfTheMove(t *testing.T) {
	address := rpc.Address{Region: "r0", HostPort: "cache:1"}
	m := &machine{address: address, formerAddresses: []rpc.Address{address}, movedAt: time.Minute}
	for delay, expected := range map[time.Duration]bool{placement.NameLease: true, 2 * placement.NameLease: false} {
		if isExcused := m.isDisplacedAfterReturn(m.movedAt+delay, cache.ErrNameTaken); isExcused != expected {
			t.Errorf("isExcused = %v at %v after the move, expected %v", isExcused, delay, expected)
		}
	}
}
