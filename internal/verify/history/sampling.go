package history

import (
	"time"

	"example.com/lodestar/internal/origin/dataset"
)

// Sampling makes a History score its operations as they arrive, and keep only a
// sample of them. It suits a load that is too large to store.
type Sampling struct {
	// Start is the instant that times count from. It may be in the future.
	Start time.Time
	// IsSampled selects the operations that are kept. It is called concurrently.
	IsSampled func(*Operation) bool
	// Filters select the operations of each Tally. Their From must be set.
	Filters []Filter
}

// NewSampled is New for a history that keeps only a sample. Its totals and tallies
// count every operation; all other methods see the sample.
func NewSampled(nodes []Node, sampling Sampling) *History {
	h := New(nodes)
	// Adding to a clock reading keeps the history on the monotonic clock.
	h.start, h.isSampled = h.start.Add(sampling.Start.Sub(h.start)), sampling.IsSampled
	for _, filter := range sampling.Filters {
		h.selectors = append(h.selectors, h.newSelector(filter))
	}
	for index := range h.shards {
		h.shards[index].tallies = make([]Tally, len(h.selectors))
	}
	return h
}

// SetTallyFilter replaces the filter at index in Sampling.Filters, for an interval whose bounds are
// known only during the run. Another From restarts the tally. It must not run concurrently with GetTally.
func (h *History) SetTallyFilter(index int, filter Filter) {
	selector := h.newSelector(filter)
	for shardIndex := range h.shards {
		s := &h.shards[shardIndex]
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if selector.from != h.selectors[index].from {
			s.tallies[index] = Tally{}
		}
	}
	h.selectors[index] = selector
}

// GetTally returns a tally of all operations so far for the filter at index in Sampling.Filters.
func (h *History) GetTally(index int) *Tally {
	tally := new(Tally)
	tally.coverInterval(h.selectors[index])
	for shardIndex := range h.shards {
		s := &h.shards[shardIndex]
		s.mutex.Lock()
		tally.Merge(&s.tallies[index])
		s.mutex.Unlock()
	}
	return tally
}

// GetTallies returns the result of GetTally for every filter.
func (h *History) GetTallies() (tallies []Tally) {
	for index := range h.selectors {
		tallies = append(tallies, *h.GetTally(index))
	}
	return tallies
}

// IsWellFormed reports whether the fields of an operation from another process are in range for h.
func (h *History) IsWellFormed(o *Operation) bool {
	return int(o.Node) <= len(h.nodes) && int(o.Region) < len(h.regions) && int(o.Class) < len(ClassNames) && int(o.Source) < len(sourceNames) &&
		int(o.Client) < len(ClientKindNames) && o.Kind <= KindDelete && o.Outcome <= OutcomeUnknown && o.Key.FamilyIndex() < len(dataset.Families)
}
