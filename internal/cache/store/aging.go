package store

// journal/decisions/store.md and journal/decisions/churn.md have the results of other values of these constants.
const (
	// Aging follows misses of lately evicted keys, which show that the working
	// set has moved. Scans and bulk writes cause almost none.
	agingPerRefetch = 64
	agingPerMiss    = 1
	// agingPerRead lets popularity move in a store that has no misses.
	agingPerRead = 1
	// agingPerEntry is the aging credit that halves one entry's frequency.
	agingPerEntry = 64
	// readsPerAgingStep bounds the aging that one Put performs.
	readsPerAgingStep = 1 << 14
)

// ageByReads performs one step of aging if enough reads have passed. Further reads earn no
// credit, because a burst of writes would spend it all and erase every frequency.
func (s *segment) ageByReads() {
	if readCount := s.readCount.Load(); readCount-s.policy.agedReadCount >= readsPerAgingStep {
		s.policy.agedReadCount = readCount
		// The reads are those of all segments, so each gets the credit of its share of the entries.
		entryCount := s.entryCount.Load()
		s.advanceAging(int(min(readsPerAgingStep*agingPerRead*entryCount/max(s.countEntries(), 1), entryCount*agingPerEntry)))
	}
}

// advanceAging spends credit on lowering frequencies.
func (s *segment) advanceAging(credit int) {
	if len(s.tables) == 0 {
		return
	}
	for s.policy.agingCredit += credit; s.policy.agingCredit > 0; s.policy.agingCredit-- {
		_, b := s.advanceSweep(&s.policy.agingSweep)
		for slots := b.getOccupiedSlots(); slots != 0; slots = slots.removeFirst() {
			current := slot{b, slots.getFirst()}
			if state := current.getUsage(); state.getFrequency() > frequencyAged {
				current.setUsage(state - 1)
			}
			s.policy.agingCredit -= agingPerEntry
		}
	}
}
