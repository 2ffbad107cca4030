package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
	"example.com/lodestar/internal/verify/testsize"
)

// The simulated origin's takeover has fewer round trips than PostgreSQL's, so the regions are 240 ms apart.
func TestDistantHandoverFailsNoWrite(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	countFailedWrites := func(inject func(*simulation, *shard)) int {
		return measureFailoverWithDelay(t, 0, 120*time.Millisecond, 3*time.Second, inject).failedWriteCount
	}
	if count := countFailedWrites(func(*simulation, *shard) {}); count > 0 {
		t.Fatalf("%d writes failed without a handover, expected none", count)
	}
	var symptom error
	if count := countFailedWrites(func(s *simulation, shard *shard) { s.restartCleanly(shard.origin, 2*time.Second) }); count > 0 {
		symptom = fmt.Errorf("%d writes failed during the handover, expected none", count)
	}
	knownissue.ExpectFailure(t, symptom)
}
