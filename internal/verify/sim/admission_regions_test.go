package sim

import (
	"testing"
	"time"

	"example.com/lodestar/internal/verify/testsize"
)

func TestMissesBypassACutPathToTheOriginsRegion(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	const duration = 5 * time.Second
	outages := measureFailover(t, 1, duration, func(s *simulation, shard *shard) {
		listRegion := func(region string) []*machine {
			return filter(s.fleet.machines, func(m *machine) bool { return m.address.Region == region })
		}
		first, second := listRegion(shard.origin.address.Region), listRegion(shard.standbys[0].address.Region)
		s.faults.network.impairNetwork(&impairment{senders: first, receivers: second}, duration)
		s.faults.network.impairNetwork(&impairment{senders: second, receivers: first}, duration)
	})
	if outages.hits > 0 || outages.misses > 2*time.Second {
		t.Errorf("outages are %+v, expected none of hits, and at most 2s of misses", outages)
	}
}
