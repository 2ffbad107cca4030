package store

import "testing"

func TestReleasedPagesLowerTheLimitByAtMostAQuarter(t *testing.T) {
	t.Parallel()
	const limit, valueBytes = 128 << 20, 2000
	s := newTestStore(t, limit, 4)
	putRange(s, 0, limit/valueBytes, valueBytes, PutDemanded)
	releasedBytes := 0
	for size := s.ReleasePage(0); size > 0; size = s.ReleasePage(0) {
		releasedBytes += size
	}
	storedCount := putRange(s, limit, limit+1000, valueBytes, PutDemanded)
	stats := s.GetStats()
	if releasedBytes < limit/5 || releasedBytes > limit/4 || stats.ResidentBytes > int64(limit-releasedBytes) || stats.LiveBytes < limit*6/10 || storedCount != 1000 {
		t.Fatalf("released %d of %d bytes, then stored %d entries with stats %+v; expected a quarter, 1000 and a full store", releasedBytes, limit, storedCount, stats)
	}
	checkAllocations(t, s)
}

func TestStoreWorksAfterReleasingAnExtraQuarter(t *testing.T) {
	t.Parallel()
	const valueBytes = 2000
	for _, limit := range []int{MinMemoryLimit, 5 << 20, 64 << 20} {
		s := newTestStore(t, int64(limit), 4)
		putRange(s, 0, limit/valueBytes, valueBytes, PutDemanded)
		releasedBytes, extraBytes := 0, int64(limit/4)
		for size := s.ReleasePage(extraBytes); size > 0; size = s.ReleasePage(extraBytes) {
			releasedBytes += size
		}
		if storedCount := putRange(s, limit, limit+1000, valueBytes, PutDemanded); releasedBytes < limit*2/5 || releasedBytes > limit/2 || storedCount != 1000 {
			t.Errorf("released %d of %d bytes, then stored %d entries; expected half and 1000", releasedBytes, limit, storedCount)
		}
		checkAllocations(t, s)
	}
}
