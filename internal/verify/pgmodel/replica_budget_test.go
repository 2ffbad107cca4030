package pgmodel

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9/logging"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/verify/testsize"
)

// startMisses reads new keys, at several times the budget, until the test ends.
func (f *countedFleet) startMisses() {
	ctx, stop := context.WithCancel(f.t.Context())
	var readers sync.WaitGroup
	f.t.Cleanup(func() {
		stop()
		readers.Wait()
	})
	var lastID atomic.Int64
	for range 8 {
		readers.Go(func() {
			for clock.Sleep(ctx, 50*time.Millisecond) == nil {
				keys := make([]string, 50)
				for index := range keys {
					keys[index] = fmt.Sprint("item:", lastID.Add(1))
				}
				_, _ = f.client.fetchReads(ctx, f.client.drawServer(), keys, false) // Most are refused.
			}
		})
	}
}

// awaitFullBudget returns once the server has logged over two seconds' budget of further reads.
func (f *countedFleet) awaitFullBudget() {
	earlierCount, _, err := f.primary.CountLoggedReads()
	requireNoError(f.t, err)
	requireNoError(f.t, retryUntilTimeout(f.t.Context(), recoveryTimeout, func() error {
		count, _, err := f.primary.CountLoggedReads()
		if err == nil && count < earlierCount+2*countedBudget {
			err = fmt.Errorf("the server has read %d more keys, expected %d", count-earlierCount, 2*countedBudget)
		}
		return err
	}))
}

func TestServerLogKeepsTheBudgetThroughOriginFailovers(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	logging.Disable()
	templates := createTemplates(t)
	f := &countedFleet{t: t, standbyCount: 2}
	f.startServers(templates[len(templates)-1], "CREATE TABLE items (id int PRIMARY KEY, value text); INSERT INTO items SELECT generate_series(1, 1000), 'v'", postgrestest.StatementLogSettings...)
	f.startFleet(findExecutable(t), []map[string]any{{"keys": "item:<id>", "table": "items", "value_column": "value"}})
	f.startMisses()
	s, replicas := &schedule{ctx: t.Context(), fleet: f.fleet}, f.shards[0]
	for _, fault := range []string{"kill", "pause", "cut", "promotion", "SIGTERM"} {
		requireNoError(t, s.awaitReplicas())
		f.awaitFullBudget()
		active := s.findActiveOrigin(replicas)
		switch fault {
		case "kill":
			requireNoError(t, active.Kill(t.Context()))
		case "pause":
			requireNoError(t, active.Pause())
		case "cut":
			f.logProxies[active].stallCount.Add(1)
		case "promotion":
			f.requireCommand("promote-origin", replicas.origins[2].Name)
		default:
			requireNoError(t, active.Stop(t.Context()))
		}
		f.awaitFullBudget()
		f.logProxies[active].stallCount.Store(0)
		requireNoError(t, errors.Join(resumeIfPaused(active), f.startProcesses(active)))
	}
	total, peak, err := f.primary.CountLoggedReads()
	requireNoError(t, err)
	if t.Logf("the server read %d keys, and at most %d in one second", total, peak); peak > countedBudget {
		t.Errorf("the server read %d keys in one second, expected at most %d", peak, countedBudget)
	}
}
