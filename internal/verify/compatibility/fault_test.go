package compatibility

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/localcluster"
)

const (
	stalenessBound = 2 * time.Second
	// trafficKeyCount keys reach all three nodes, unless by a chance of 1 in 200.
	trafficKeyCount = 16
)

// traffic is the operations of one client, in rounds that write and read each of its keys.
type traffic struct {
	variant
	// cleanRoundStart is when the last round without an error began, in Unix nanoseconds.
	cleanRoundStart atomic.Int64
	lastError       atomic.Pointer[error]
	hasEnded        atomic.Bool
}

// keyHistory holds the writes of one key, whose values are their indexes.
type keyHistory struct {
	// acknowledgedAt is zero for a write that failed, and may apply at any later time.
	acknowledgedAt []time.Time
}

// checkRead returns an error if value was never written, or was replaced 2 s before sentAt. It is -1 for an absent key.
func (h *keyHistory) checkRead(value int, sentAt time.Time) error {
	if value >= len(h.acknowledgedAt) {
		return fmt.Errorf("value is %d, expected one of the %d that were written", value, len(h.acknowledgedAt))
	}
	if value >= 0 && h.acknowledgedAt[value].IsZero() {
		return nil
	}
	for index := value + 1; index < len(h.acknowledgedAt); index++ {
		if at := h.acknowledgedAt[index]; !at.IsZero() && sentAt.Sub(at) >= stalenessBound {
			return fmt.Errorf("value is %d, which write %d replaced %v before the read", value, index, sentAt.Sub(at))
		}
	}
	return nil
}

func (r *traffic) run(ctx context.Context, t *testing.T, client driver) {
	histories := make([]keyHistory, trafficKeyCount)
	for ctx.Err() == nil {
		startedAt, isClean := time.Now(), true
		for index := 0; index < len(histories) && isClean; index++ {
			key, history := fmt.Sprintf("traffic:%v:%d", r.variant, index), &histories[index]
			sentAt := time.Now()
			reply, err := client("get", key)
			if err == nil {
				value, parseError := -1, error(nil)
				if reply != nil {
					value, parseError = strconv.Atoi(fmt.Sprint(reply))
				}
				requireNoError(t, parseError)
				requireNoError(t, history.checkRead(value, sentAt))
				var acknowledgedAt time.Time
				if _, err = client("set", key, strconv.Itoa(len(history.acknowledgedAt))); err == nil {
					acknowledgedAt = time.Now()
				}
				history.acknowledgedAt = append(history.acknowledgedAt, acknowledgedAt)
			}
			if isClean = err == nil; !isClean {
				r.lastError.Store(&err)
			}
			time.Sleep(40 * time.Millisecond)
		}
		if isClean {
			r.cleanRoundStart.Store(startedAt.UnixNano())
		}
	}
}

// waitForCleanRounds waits until each selected client has completed a round that began after this call.
func waitForCleanRounds(t *testing.T, fault string, traffics []*traffic, isSelected func(variant) bool) {
	t.Helper()
	startedAt := time.Now()
	for _, r := range traffics {
		waitUntil(t, func() error {
			if !isSelected(r.variant) || r.hasEnded.Load() || r.cleanRoundStart.Load() > startedAt.UnixNano() {
				return nil
			}
			return fmt.Errorf("%s: %v has not recovered: %w", fault, r.variant, *r.lastError.Load())
		})
	}
	t.Logf("%s: every client completed a round within %v", fault, time.Since(startedAt).Round(100*time.Millisecond))
}

// TestFaults keeps one instance of each client through every fault. Standalone clients use the first node.
func TestFaults(t *testing.T) {
	runOnEachFleet(t, func(t *testing.T, f *fleet) {
		var (
			traffics []*traffic
			group    sync.WaitGroup
		)
		ctx, stop := context.WithCancel(t.Context())
		defer group.Wait()
		defer stop()
		for _, v := range listVariants(allClients, profileDocumented) {
			r := &traffic{variant: v}
			r.lastError.Store(new(fmt.Errorf("no operation has failed")))
			traffics = append(traffics, r)
			group.Go(func() {
				defer r.hasEnded.Store(true)
				t.Run(v.String(), func(t *testing.T) { r.run(ctx, t, startDriver(t, v, f.writer)) })
			})
		}
		checkAll := func(fault string) {
			waitForCleanRounds(t, fault, traffics, func(variant) bool { return true })
			for _, v := range listVariants([]string{"valkey-benchmark"}, profileDefault) {
				t.Run(v.String(), func(t *testing.T) { checkValkeyBenchmark(t, v, f.writer, fault) })
			}
		}
		// valkey-cli stays with the node that it is given.
		isClusterLibrary := func(v variant) bool { return v.IsCluster && v.client != "valkey-cli" }
		start := func(node *localcluster.Process) {
			requireNoError(t, node.Start())
			requireNoError(t, f.WaitUntilReady(ctx, []*localcluster.Process{node}))
			requireNoError(t, f.WaitUntilWarm(ctx, []*localcluster.Process{node}))
		}
		waitForCleanRounds(t, "start", traffics, func(variant) bool { return true })

		first := f.nodes[0]
		requireNoError(t, first.Stop(ctx))
		start(first)
		checkAll("restart")

		requireNoError(t, first.Kill(ctx))
		waitForCleanRounds(t, "dead node", traffics, isClusterLibrary)
		start(first)
		checkAll("restart after SIGKILL")

		requireNoError(t, first.Pause())
		waitForCleanRounds(t, "hung node", traffics, isClusterLibrary)
		requireNoError(t, first.Resume())
		checkAll("resumed node")

		added, err := f.AddCacheNode("r0")
		requireNoError(t, err)
		start(added)
		requireNoError(t, f.nodes[2].Leave(ctx))
		checkAll("change of owner")
	})
}
