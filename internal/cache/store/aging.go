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

// ageByReads earns the credit of one step if enough reads have passed. Further reads earn no
// credit, because a burst of writes would spend it all and erase every frequency.
func (s *segment) ageByReads() {
	readCount, agedCount := s.readCount.Load(), s.agedReadCount.Load()
	if readCount >= agedCount+readsPerAgingStep && s.agedReadCount.CompareAndSwap(agedCount, readCount) {
		s.addAgingCredit(readsPerAgingStep * agingPerRead)
	}
}

// addAgingCredit ages all segments alike, so that their frequencies stay comparable. The others spend their shares at their next credit or Rebalance.
func (s *segment) addAgingCredit(credit uint64) {
	s.earnedAgingCredit.Add(credit)
	s.spendAgingCredit()
}

// spendAgingCredit spends the part of the store's new credit that is the segment's share of the entries.
func (s *segment) spendAgingCredit() {
	earnedCredit := s.earnedAgingCredit.Load()
	if credit := int64(earnedCredit - s.policy.spentAgingCredit); credit >= int64(agingPerEntry*len(s.segments)) {
		s.policy.spentAgingCredit = earnedCredit
		entryCount := s.entryCount.Load()
		s.advanceAging(int(min(credit*entryCount/max(s.countEntries(), 1), entryCount*agingPerEntry)))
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
