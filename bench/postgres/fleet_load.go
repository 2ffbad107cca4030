package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/client"
	"example.com/lodestar/internal/verify/loadgen/schedule"
)

const (
	// One item in checkedItemInterval is compared with SQL after a load.
	checkedItemInterval = 128
	// missPageKeys is the size of each MGet of cold keys.
	missPageKeys = 20
)

type acknowledgement struct {
	version uint64
	value   []byte
}

// newFleetLoad writes through Lodestar. It then checks that SQL has the value of a sample of the keys' highest versions.
func (b *testbed) newFleetLoad(drawItem func(*rand.Rand) uint64) load {
	return func(ctx context.Context) (int64, error) {
		var mutex sync.Mutex // guards latest
		latest := map[uint64]acknowledgement{}
		count, err := schedule.MeasureClosedLoop(ctx, flags.InFlight, flags.Duration, func(_ int, random *rand.Rand) error {
			item, value := drawItem(random), fmt.Appendf(nil, "%032x", random.Uint64())
			result, err := b.client.Set(ctx, "price:{"+strconv.FormatUint(item, 10)+"}", value)
			if item%checkedItemInterval == 0 {
				mutex.Lock()
				defer mutex.Unlock()
				if result.Version > latest[item].version {
					latest[item] = acknowledgement{result.Version, value}
				}
			}
			return err
		})
		b.checkLoad = func(ctx context.Context) error { return b.checkValues(ctx, latest) }
		return count, err
	}
}

func (b *testbed) checkValues(ctx context.Context, expected map[uint64]acknowledgement) error {
	conn, err := pgconn.Connect(ctx, b.serverURL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for item, written := range expected {
		result := conn.ExecParams(ctx, fmt.Sprint("SELECT value FROM ", b.tables.Config.Tables[0].Table, " WHERE id = ", item), nil, nil, nil, []int16{pgtype.BinaryFormatCode}).Read()
		if result.Err != nil || !bytes.Equal(result.Rows[0][0], written.value) {
			return errors.Join(result.Err, fmt.Errorf("item %d is %q in SQL, expected %q, which was acknowledged at version %d", item, result.Rows, written.value, written.version))
		}
	}
	return nil
}

// newMissContender reads keys that no process has read before, at flags.MissRate, beside write.
func (b *testbed) newMissContender(name string, write load) harness.Contender {
	var missCount, refusedCount atomic.Int64
	var latencies *schedule.Result
	writing := b.newContender(name, priceKey, func(ctx context.Context) (int64, error) {
		var reading sync.WaitGroup
		var readErr error
		reading.Go(func() {
			latencies, readErr = schedule.MeasureOpenLoop(ctx, float64(flags.MissRate)/missPageKeys, flags.Duration, func(int64) error { return b.readColdPage(ctx, &missCount, &refusedCount) })
		})
		count, err := write(ctx)
		reading.Wait()
		return count, errors.Join(err, readErr)
	})
	return harness.Contender{Name: name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
		figures, err := writing.Measure(ctx)
		if err != nil {
			return nil, err
		}
		return append(figures,
			harness.Figure{Name: "Misses/s answered", Value: float64(missCount.Swap(0)) / flags.Duration.Seconds()},
			harness.Figure{Name: "Misses refused", Value: float64(refusedCount.Swap(0))},
			harness.Figure{Name: "p99 of a page of misses, ms", Value: latencies.Latencies.GetQuantile(990).Seconds() * 1000}), nil
	}}
}

func (b *testbed) readColdPage(ctx context.Context, missCount, refusedCount *atomic.Int64) error {
	keys := make([]string, missPageKeys)
	for index := range keys {
		number := b.coldKeyCount.Add(1) + 3 // The first items of stock are the probes'.
		if number/2 >= flags.Items {
			return fmt.Errorf("%d cold keys were read, expected a higher --postgres-items", number)
		}
		keys[index] = fmt.Sprintf("%s:{%d}", [...]string{"stock", "catalog"}[number%2], number/2)
	}
	results, _ := b.client.MGet(ctx, keys) // Each result has its error.
	for index, result := range results {
		switch _, isRefused := errors.AsType[*client.RefusedError](result.Err); {
		case isRefused:
			refusedCount.Add(1)
		case result.Err != nil || !result.Exists || result.Source != client.SourceOrigin:
			return errors.Join(result.Err, fmt.Errorf("result for %s is %+v, expected a value from the origin", keys[index], result.Result))
		default:
			missCount.Add(1)
		}
	}
	return nil
}
