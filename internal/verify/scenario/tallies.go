package scenario

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/scoring"
)

// A run's history scores some intervals as their operations end. Its tallies are, in order:
// one per region for waitForRecovery; if the history is only a sample, one per region
// for the plots, and one per window; and at the small size, one per node for waitForRecovery.

// farFuture stands for the time until a mark that the run has not reached.
const farFuture = 1000 * time.Hour

// listEmptyFilters returns a filter for each tally, which selects nothing.
func (s *Scenario) listEmptyFilters(nodeCount int) []history.Filter {
	count, now := s.getFirstNodeTally(), time.Now()
	if s.Size == SizeSmall {
		count += nodeCount
	}
	return slices.Repeat([]history.Filter{{From: now, To: now}}, count)
}

func (s *Scenario) getFirstNodeTally() int {
	if s.IsSampled {
		return 2*s.Fleet.Regions + len(s.getWindows())
	}
	return s.Fleet.Regions
}

// watchNodes restarts the last tallies.
func (r *run) watchNodes(filter history.Filter, nodes []*process) {
	for index, node := range nodes {
		filter.Nodes = []string{node.Name}
		r.history.SetTallyFilter(r.scenario.getFirstNodeTally()+index, filter)
	}
}

// watchRegions restarts the first tallies.
func (r *run) watchRegions(filter history.Filter) {
	for index, region := range r.history.Regions() {
		filter.Regions = []string{region}
		r.history.SetTallyFilter(index, filter)
	}
}

func (r *run) scoreWatchedRegions() []history.Score {
	return r.scoreTallies(0, len(r.history.Regions()))
}

func (r *run) scoreTallies(first, count int) (scores []history.Score) {
	for index := range count {
		scores = append(scores, r.history.GetTally(first+index).GetScore())
	}
	return scores
}

// setMark records the present instant, and starts or ends the tallies that it bounds.
func (r *run) setMark(ctx context.Context, mark string) error {
	r.marks[mark] = time.Now()
	if !r.scenario.IsSampled {
		return nil
	}
	regions := r.history.Regions()
	var windows []Window
	for _, region := range regions {
		windows = append(windows, Window{From: instant{mark: markStart}, To: instant{mark: markEnd}, Regions: []string{region}})
	}
	for index, window := range append(windows, r.scenario.getWindows()...) {
		filter, err := r.buildFilter(ctx, &window)
		if err != nil {
			return err
		}
		r.history.SetTallyFilter(len(regions)+index, filter)
	}
	return nil
}

func (r *run) resolveInstant(at instant) time.Time {
	if markedAt, isReached := r.marks[at.mark]; isReached {
		return markedAt.Add(at.offset)
	}
	return r.marks[markStart].Add(farFuture)
}

// scoreFilter scores the window at index in Scenario.getWindows, whose filter is given.
func (r *run) scoreFilter(index int, filter history.Filter) history.Score {
	if r.scenario.IsSampled {
		return r.scoreTallies(2*len(r.history.Regions())+index, 1)[0]
	}
	return r.history.Score(filter)
}

// scoreRegions scores each region from the start to the end.
func (r *run) scoreRegions() (scores []history.Score) {
	regions := r.history.Regions()
	if r.scenario.IsSampled && !r.marks[markEnd].IsZero() {
		return r.scoreTallies(len(regions), len(regions))
	}
	for _, region := range regions {
		scores = append(scores, r.history.Score(history.Filter{From: r.marks[markStart], To: r.marks[markEnd], Regions: []string{region}}))
	}
	return scores
}

// checkTallied returns an error if window cannot be scored as its operations end.
func (w *Window) checkTallied() error {
	if w.From.offset < 0 || w.To.offset < 0 {
		return errors.New("from or to has a negative offset, expected none with sampled = true")
	}
	return scoring.CheckNeeds(slices.Concat(w.Targets, w.Checks), scoring.NeedsProcesses)
}
