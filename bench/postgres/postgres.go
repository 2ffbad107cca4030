// Package postgres measures how fast the PostgreSQL origin follows its database.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/client"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/loadgen/schedule"
	"example.com/lodestar/internal/verify/sqltables"
)

const (
	probeInterval = 50 * time.Millisecond
	priceKey      = "price:{0}"
	catalogKey    = "catalog:{0}"
	// unwrittenKey is of a family that no load writes.
	unwrittenKey = "stock:{0}"
)

var flags struct {
	Items       uint64        `default:"1000000" help:"Rows in each table."`
	Duration    time.Duration `default:"8s" help:"Length of each load."`
	Connections int           `default:"32" help:"Connections that commit one row at a time."`
	Rates       []int         `default:"50000,100000" help:"Rows per second of the paced loads."`
	Only        string        `help:"Run only the loads whose name contains this text."`
}

func init() {
	harness.Register(harness.Benchmark{
		Name: "postgres", Summary: "Decoding of SQL writes, and writes through Lodestar, on a PostgreSQL server of its own.",
		Flags: &flags, IsLong: true, Run: runBenchmark,
	})
}

// testbed is a warm fleet of one node in front of a server with default durability.
type testbed struct {
	serverURL string
	tables    *sqltables.Tables
	origin    *harness.Server
	client    *client.Client
}

// load writes rows, each to a new value, and returns their number.
type load func(context.Context) (int64, error)

func runBenchmark(ctx context.Context, env *harness.Env) error {
	b, err := startTestbed(ctx, env)
	if err != nil {
		return err
	}
	contenders := []harness.Contender{b.newContender(fmt.Sprintf("1 row per transaction, %d connections", flags.Connections), priceKey, b.newSQLLoad(flags.Connections, 1, 0))}
	for _, rate := range flags.Rates {
		contenders = append(contenders, b.newContender(fmt.Sprintf("%d rows/s, 100 per transaction", rate), priceKey, b.newSQLLoad(8, 100, rate)))
	}
	contenders = append(contenders,
		b.newContender("One transaction of every row", priceKey, b.updateEveryRow),
		b.newContender(fmt.Sprintf("One transaction of %d values of %d KiB", largeValueCount, largeValueBytes>>10), catalogKey, b.updateLargeValues),
		b.newContender("Through Lodestar, 512 in flight", priceKey, b.writeThroughFleet))
	contenders = slices.DeleteFunc(contenders, func(c harness.Contender) bool { return !strings.Contains(c.Name, flags.Only) })
	_, err = env.Compare(ctx, "Writes", contenders...)
	return err
}

func startTestbed(ctx context.Context, env *harness.Env) (*testbed, error) {
	server, err := postgrestest.Start("shared_buffers = 2GB", "max_wal_size = 4GB")
	if err != nil {
		return nil, err
	}
	env.AddCleanup(server.Close)
	b, config := &testbed{serverURL: server.GetURL()}, env.NewFleetConfig()
	config.Items, config.ValueSizes.Catalog = flags.Items, config.ValueSizes.Price
	if b.tables, err = sqltables.Create(ctx, b.serverURL, "", config.GetDataset()); err != nil {
		return nil, err
	}
	env.AddCleanup(b.tables.Close)
	config.Postgres = b.tables.Config
	fleet, err := env.StartFleet(ctx, config, nil)
	if err != nil {
		return nil, err
	}
	b.origin = fleet.GetServer("origin")
	if b.client, err = client.New(ctx, client.Options{Addrs: []string{fleet.GetProcesses(pki.RoleCache)[0].RESPAddr}}); err != nil {
		return nil, err
	}
	env.AddCleanup(b.client.Close)
	return b, nil
}

// measureLag returns how long the node takes to apply what the database has committed to the family of key by now.
func (b *testbed) measureLag(ctx context.Context, key string) (time.Duration, error) {
	for startedAt := time.Now(); ; time.Sleep(time.Millisecond) {
		_, err := b.client.Get(ctx, key, client.Strict())
		if _, isRefused := errors.AsType[*client.RefusedError](err); !isRefused {
			return time.Since(startedAt), err
		}
	}
}

// measureRefusals returns for how long plain reads of a cached key are refused, until isDone is set.
func (b *testbed) measureRefusals(ctx context.Context, key string, isDone *atomic.Bool) (total time.Duration, _ error) {
	for !isDone.Load() {
		startedAt := time.Now()
		_, err := b.client.Get(ctx, key)
		time.Sleep(probeInterval)
		if _, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
			total += time.Since(startedAt)
		} else if err != nil {
			return 0, err
		}
	}
	return total, nil
}

func (b *testbed) getSequencedCount(ctx context.Context) (int64, error) {
	result, err := b.client.Set(ctx, "stock:{1}", nil)
	return int64(result.Version), err // A version is 1 plus its record's index.
}

func (b *testbed) newContender(name, writtenKey string, write load) harness.Contender {
	return harness.Contender{Name: name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
		firstCount, err := b.getSequencedCount(ctx)
		if err != nil {
			return nil, err
		}
		var rowCount int64
		var loadDuration time.Duration
		var lags []time.Duration
		var isLoadDone, isDecoded atomic.Bool
		startedAt, firstCPUTime := time.Now(), b.origin.GetCPUTime()
		group, groupContext := errgroup.WithContext(ctx)
		group.Go(func() (err error) {
			defer isLoadDone.Store(true)
			rowCount, err = write(groupContext)
			loadDuration = time.Since(startedAt)
			return err
		})
		group.Go(func() error {
			defer isDecoded.Store(true)
			for isLast := false; !isLast; time.Sleep(probeInterval) {
				isLast = isLoadDone.Load()
				lag, err := b.measureLag(groupContext, writtenKey)
				if lags = append(lags, lag); err != nil {
					return err
				}
			}
			return nil
		})
		var refusedDurations [2]time.Duration
		for index, key := range []string{writtenKey, unwrittenKey} {
			group.Go(func() (err error) {
				refusedDurations[index], err = b.measureRefusals(groupContext, key, &isDecoded)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		cpuTime := b.origin.GetCPUTime() - firstCPUTime
		if lastCount, err := b.getSequencedCount(ctx); err != nil || lastCount-firstCount-1 != rowCount {
			return nil, errors.Join(err, fmt.Errorf("the log has %d new records, expected one for each of %d rows", lastCount-firstCount-1, rowCount))
		}
		slices.Sort(lags)
		return []harness.Figure{
			{Name: "Rows/s committed", Value: float64(rowCount) / loadDuration.Seconds()},
			{Name: "Median lag, ms", Value: lags[len(lags)/2].Seconds() * 1000},
			{Name: "Longest lag, ms", Value: lags[len(lags)-1].Seconds() * 1000},
			{Name: "Written family refused, ms", Value: refusedDurations[0].Seconds() * 1000},
			{Name: "Other family refused, ms", Value: refusedDurations[1].Seconds() * 1000},
			{Name: "Origin CPU per row, µs", Value: cpuTime.Seconds() * 1e6 / float64(rowCount)},
		}, nil
	}}
}

func (b *testbed) writeThroughFleet(ctx context.Context) (int64, error) {
	return schedule.MeasureClosedLoop(ctx, 512, flags.Duration, func(_ int, random *rand.Rand) error {
		_, err := b.client.Set(ctx, fmt.Sprintf("price:{%d}", random.Uint64N(flags.Items)), fmt.Appendf(nil, "%032x", random.Uint64()))
		return err
	})
}
