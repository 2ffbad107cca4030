// Package postgres measures how fast the PostgreSQL origin follows its database.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/client"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/sqltables"
)

const (
	probeInterval = 50 * time.Millisecond
	// preloadBudget shortens the scan with which a warm fleet starts.
	preloadBudget = 1_000_000
	priceKey      = "price:{0}"
	catalogKey    = "catalog:{0}"
	// unwrittenKey is of a family that no load writes.
	unwrittenKey = "stock:{0}"
)

var flags struct {
	Items       uint64         `default:"1000000" help:"Rows in each table."`
	Duration    time.Duration  `default:"8s" help:"Length of each load."`
	Connections int            `default:"32" help:"Connections that commit one row at a time."`
	Rates       []int          `default:"50000,150000" help:"Rows per second of the paced loads."`
	InFlight    int            `default:"16384" help:"Callers that write through Lodestar."`
	MissRate    int            `help:"Start cold, and read this many new keys per second beside each load. Writes in SQL only."`
	TCP         bool           `help:"Connect the origin over TCP instead of a Unix socket."`
	Only        *regexp.Regexp `default:"." help:"Run only the loads whose name matches this pattern."`
}

func init() {
	harness.Register(harness.Benchmark{
		Name: "postgres", Summary: "Decoding of SQL writes, and writes through Lodestar, on a PostgreSQL server of its own.",
		Flags: &flags, IsLong: true, Run: runBenchmark,
	})
}

// testbed is a warm fleet of one node in front of a server with default durability.
type testbed struct {
	server    *postgrestest.Server
	serverURL string
	tables    *sqltables.Tables
	origin    *harness.Server
	client    *client.Client
	// checkLoad, unless nil, judges the last load after its measurement.
	checkLoad    func(context.Context) error
	coldKeyCount atomic.Uint64
}

// load writes rows, each to a new value, and returns their number.
type load func(context.Context) (int64, error)

func runBenchmark(ctx context.Context, env *harness.Env) error {
	b, err := startTestbed(ctx, env)
	if err != nil {
		return err
	}
	var contenders []harness.Contender
	addSQLLoad := func(name string, write load) {
		if flags.MissRate > 0 {
			contenders = append(contenders, b.newMissContender(name, write))
		} else {
			contenders = append(contenders, b.newContender(name, priceKey, write))
		}
	}
	addSQLLoad(fmt.Sprintf("pgbench, 1 row per transaction, %d connections", flags.Connections), b.runPgbench)
	for _, rate := range flags.Rates {
		addSQLLoad(fmt.Sprintf("%d rows/s, 100 per transaction", rate), b.newSQLLoad(8, 100, rate))
	}
	if flags.MissRate == 0 {
		contenders = append(contenders,
			b.newContender("One transaction of every row", priceKey, b.updateEveryRow),
			b.newContender(fmt.Sprintf("One transaction of %d values of %d KiB", largeValueCount, largeValueBytes>>10), catalogKey, b.updateLargeValues),
			b.newContender("Through Lodestar, uniform", priceKey, b.newFleetLoad(func(random *rand.Rand) uint64 { return random.Uint64N(flags.Items) })),
			b.newContender("Through Lodestar, Zipf", priceKey, b.newFleetLoad(loadgen.NewZipfSampler(flags.Items, harness.ZipfExponent, rand.Uint64()))))
	}
	contenders = slices.DeleteFunc(contenders, func(c harness.Contender) bool { return !flags.Only.MatchString(c.Name) })
	_, err = env.Compare(ctx, "Writes", contenders...)
	return err
}

func startTestbed(ctx context.Context, env *harness.Env) (*testbed, error) {
	server, err := postgrestest.Start("shared_buffers = 2GB", "max_wal_size = 4GB", "listen_addresses = '127.0.0.1'")
	if err != nil {
		return nil, err
	}
	env.AddCleanup(server.Close)
	b, config := &testbed{server: server, serverURL: server.GetURL()}, env.NewFleetConfig()
	config.Items, config.ValueSizes.Catalog = flags.Items, config.ValueSizes.Price
	if b.tables, err = sqltables.Create(ctx, b.serverURL, "", config.GetDataset(), config.GetShardCount()); err != nil {
		return nil, err
	}
	env.AddCleanup(b.tables.Close)
	if flags.TCP {
		b.tables.Config.URL = regexp.MustCompile(`host=[^&]*`).ReplaceAllString(b.tables.Config.URL, "host=127.0.0.1&sslmode=disable")
	}
	if config.Postgres = b.tables.Config; flags.MissRate > 0 {
		config.Preload = 0
	} else {
		config.OriginBudget = preloadBudget
	}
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
		senderID, err := b.findSenderID(ctx)
		if err != nil {
			return nil, err
		}
		var rowCount int64
		var loadDuration time.Duration
		var lags []time.Duration
		var isLoadDone, isDecoded atomic.Bool
		startedAt, firstCPUTime, firstSenderTime := time.Now(), b.origin.GetCPUTime(), harness.GetCPUTime(senderID)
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
		cpuTime, senderTime := b.origin.GetCPUTime()-firstCPUTime, harness.GetCPUTime(senderID)-firstSenderTime
		if check := b.checkLoad; check != nil {
			if b.checkLoad, err = nil, check(ctx); err != nil {
				return nil, err
			}
		}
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
			{Name: "WAL sender CPU per row, µs", Value: senderTime.Seconds() * 1e6 / float64(rowCount)},
		}, nil
	}}
}
