package audit

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
)

// A change that the stream has lost is not among the changed keys. Random keys find such a change or insert, and hot keys also a delete.

const (
	sourceCount = 3
	// budgetDivisor keeps the audit's misses from displacing those of clients. With three regions a key takes at most 8 permits, and usually 2.
	budgetDivisor = 40
)

// extraRowCounter counts the rows of a source's lists beyond the first of each. They are known only after a query, and delay its next keys.
type extraRowCounter = atomic.Int64

// adjustRate follows the budget in force. It keeps the rate while that is unknown.
func (a *Auditor) adjustRate(fleet *status.Fleet) {
	origin := fleet.GetOrigin()
	if origin == nil {
		return
	}
	rate := min(a.options.KeysPerSecond, max(origin.Budget/budgetDivisor, 1))
	if a.keysPerSecond.Swap(int64(rate)) != int64(rate) && rate < a.options.KeysPerSecond {
		a.options.Logger.Warn("the budget limits the audit", "budget", origin.Budget, "keys_per_second", rate)
	}
}

func (a *Auditor) getSourceRate() float64 {
	return float64(max(a.keysPerSecond.Load(), 1)) / sourceCount
}

// startSources gives each family the same rate, so that a busy or a large one crowds out no other.
func (a *Auditor) startSources(ctx context.Context, group *sync.WaitGroup, families []string, shardCount int) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	for _, family := range families {
		for shardIndex := range shardCount {
			for action, compare := range map[string]func(*keySource, context.Context) (int, error){
				"wait for changes of ": (*keySource).compareChanges, "select random rows of ": (*keySource).compareRandomKeys,
			} {
				source := &keySource{auditor: a, family: family, shardIndex: shardIndex, peerCount: len(families) * shardCount}
				group.Go(func() { source.run(ctx, action+family, compare) })
			}
		}
	}
	return stop
}

// keySource supplies the changed or the random keys of one family, from one shard's origin.
type keySource struct {
	auditor    *Auditor
	family     string
	shardIndex int
	// peerCount is the number of sources that share its rate.
	peerCount int
	extraRows extraRowCounter
}

func (s *keySource) getRate() float64 { return s.auditor.getSourceRate() / float64(s.peerCount) }

// requestKeys asks for the keys of half a second.
func (s *keySource) requestKeys(ctx context.Context, path string, result any) error {
	request := status.KeysRequest{Family: s.family, Count: min(int(math.Ceil(s.getRate()/2)), status.MaxSampleCount)}
	return s.auditor.view.Load().callOrigin(ctx, s.shardIndex, http.MethodPost, path, request, result)
}

// run repeats compare, so that the costs that it returns and extraRows stay within the rate.
func (s *keySource) run(ctx context.Context, action string, compare func(*keySource, context.Context) (cost int, _ error)) {
	getDuration := func(cost int) time.Duration { return time.Duration(float64(cost) / s.getRate() * float64(time.Second)) }
	for clock.Sleep(ctx, getDuration(int(s.extraRows.Swap(0)))) == nil {
		startedAt := time.Now()
		cost, err := compare(s, ctx)
		delay := getDuration(cost) - time.Since(startedAt)
		if err != nil {
			s.auditor.reportFailure(ctx, action, err)
			delay = retryDelay
		}
		_ = clock.Sleep(ctx, delay) // The loop checks ctx.
	}
}

func (s *keySource) compareChanges(ctx context.Context) (int, error) {
	var samples status.ChangeSamples
	if err := s.requestKeys(ctx, status.SampleChangesPath, &samples); err != nil || len(samples.Changes) == 0 {
		return 0, err
	}
	c := &comparison{shardIndex: s.shardIndex, changes: samples.Changes, reportedAt: time.Now(), extraRows: &s.extraRows}
	for _, change := range samples.Changes {
		c.keys = append(c.keys, change.Key)
	}
	s.auditor.startComparison(c)
	return len(c.keys), nil
}

func (s *keySource) compareRandomKeys(ctx context.Context) (int, error) {
	var samples status.KeySamples
	if err := s.requestKeys(ctx, status.SampleKeysPath, &samples); err != nil {
		return 0, err
	}
	s.auditor.startComparisons(samples.Keys, &s.extraRows)
	return samples.PermitCount, nil
}

// compareHotKeys is called once for each refresh.
func (a *Auditor) compareHotKeys(fleet *status.Fleet, families []string) {
	var keys [][]byte
	for _, hot := range fleet.ListHotKeys() {
		if slices.Contains(families, string(keyspace.GetFamily(hot.Key))) {
			keys = append(keys, hot.Key)
		}
	}
	rand.Shuffle(len(keys), func(first, second int) { keys[first], keys[second] = keys[second], keys[first] })
	maxRowCount := int64(math.Ceil(a.getSourceRate() * refreshInterval.Seconds()))
	deductedCount := min(a.hotKeyExtraRows.Load(), maxRowCount)
	a.hotKeyExtraRows.Add(-deductedCount)
	a.startComparisons(keys[:min(len(keys), int(maxRowCount-deductedCount))], &a.hotKeyExtraRows)
}
