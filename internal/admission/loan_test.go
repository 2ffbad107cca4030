package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/scanner"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/testsize"
)

func (*readOnlyBackend) EstimateRows(string) (uint64, error) { return 0, nil }

// ScanPage never reaches the last row.
func (b *readOnlyBackend) ScanPage(query scanner.PageQuery, _ *scanner.Page) ([]byte, error) {
	b.fleet.scannedRowCount += query.MaxRowCount
	return []byte("next"), nil
}

// startScan plays the command and one cache node for duration.
func (f *testFleet) startScan(rowsPerSecond int, duration time.Duration) {
	node, endsAt := f.world.Start(rpc.Address{Region: "r0", HostPort: "scanning-cache:1"}), f.world.GetElapsed()+duration
	link := rpc.NewLink(node, originAddress, rpc.LinkCallbacks{OnMessage: func(wire.Message) {}})
	rpc.Repeat(node, 100*time.Millisecond, func() {
		f.origin.Do(func() {
			if f.world.GetElapsed() > endsAt {
				f.originServer.GetScanner().PauseScan(1)
			} else if _, err := f.originServer.GetScanner().RenewScan(status.WarmRequest{ScanID: 1, RowsPerSecond: rowsPerSecond}); err != nil {
				f.tb.Fatal(err)
			}
		})
		link.Send(&wire.ScanRequest{ScanID: 1, PartitionCount: 1})
	})
}

func TestScanUsesTheBudgetThatMissesLeaveOrATwentieth(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const budget, duration = 2000, 10 * time.Second
	for _, test := range []struct{ missShare, minScanShare, maxScanShare float64 }{{0, 0.9, 1}, {0.5, 0.4, 0.5}, {0.9, 0.03, 0.1}, {2, 0.04, 0.05}} {
		t.Run(fmt.Sprint("misses=", test.missShare), func(t *testing.T) {
			f := startProductionFleet(t, 1, budget)
			f.startScan(0, time.Minute)
			f.world.Run(4 * time.Second)
			client, refusedCount, latencies := f.startClient("r1"), 0, []time.Duration{0}
			client.onReply = func(answered *request) {
				latencies = append(latencies, answered.getLatency())
				if answered.reply.Status != wire.FetchHit {
					refusedCount++
				}
			}
			client.offerUniqueKeys(test.missShare*budget, time.Second+duration, "price", false)
			f.scannedRowCount = 0
			f.world.Run(time.Second)
			// The scan first uses the permits that it borrowed before the misses, at most a tenth of the budget.
			if limit := int((test.maxScanShare + 0.1) * budget); f.scannedRowCount > limit {
				t.Errorf("the scan read %d rows in the first second of the misses, expected at most %d", f.scannedRowCount, limit)
			}
			f.scannedRowCount = 0
			f.world.Run(duration)
			scanShare := float64(f.scannedRowCount) / duration.Seconds() / budget
			t.Logf("the scan used %.3f of the budget; %d misses were refused, and the slowest took %v", scanShare, refusedCount, slices.Max(latencies))
			if scanShare < test.minScanShare || scanShare > test.maxScanShare || test.missShare < 1 && refusedCount > 0 {
				t.Errorf("expected a share of %v to %v, and no refusal within the budget", test.minScanShare, test.maxScanShare)
			}
		})
	}
}

func TestScanAtAnExplicitRateSharesASaturatedBudget(t *testing.T) {
	for _, budget := range []int{100, 1000} {
		f := startProductionFleet(t, 1, budget)
		f.startScan(5000, time.Minute)
		f.startSaturatingLoad(time.Minute)
		f.scannedRowCount = 0
		f.world.Run(10 * time.Second)
		f.checkBudgetInUse(budget)
		if share := float64(f.scannedRowCount) / float64(10*budget); share < 0.04 || share > 0.05 {
			t.Errorf("the scan used %.3f of a budget of %d, expected 0.04 to 0.05", share, budget)
		}
	}
}

func TestExplicitRateIsALimitWithinTheBudget(t *testing.T) {
	const budget = 1000
	for _, test := range []struct{ rowsPerSecond, minRate, maxRate int }{{5000, 900, budget}, {500, 495, 505}, {7, 6, 7}} {
		f := startProductionFleet(t, 1, budget)
		f.startScan(test.rowsPerSecond, time.Minute)
		f.world.Run(4 * time.Second)
		f.scannedRowCount = 0
		f.world.Run(10 * time.Second)
		if rate := f.scannedRowCount / 10; rate < test.minRate || rate > test.maxRate || f.scannedRowCount > len(f.readTimes) {
			t.Errorf("%+v: the scan read %d rows in 10 s, and the audit has %d", test, f.scannedRowCount, len(f.readTimes))
		}
		f.origin.Do(func() {
			progress, err := f.originServer.GetScanner().RenewScan(status.WarmRequest{})
			if expected := test.rowsPerSecond > budget; err != nil || progress.IsBudgetLimited != expected {
				t.Errorf("%+v: progress = %+v and err = %v, expected IsBudgetLimited = %v", test, progress, err, expected)
			}
		})
	}
}

// The fleet checks every sliding second at each read.
func TestScanKeepsTheBudgetThroughFaultsAndReturnsItsPermits(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	faults := map[string]func(*testFleet){
		"only misses":    func(*testFleet) {},
		"server restart": func(f *testFleet) { f.startServer(0) },
		"origin crash":   (*testFleet).startOrigin,
		"clean origin restart": func(f *testFleet) {
			f.stopOrigin()
			f.startOrigin()
		},
		"lower budget": func(f *testFleet) {
			f.setBudget(12)
			f.world.Run(4 * time.Second)
			f.setBudget(f.budget)
		},
	}
	for name, injectFault := range faults {
		for _, pageDuration := range []time.Duration{20 * time.Millisecond, 2500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, ",page=", pageDuration), func(t *testing.T) {
				f := startProductionFleet(t, 1, 600)
				timedRowCount := 0
				f.getLatency = func() time.Duration {
					if timedRowCount == len(f.readTimes) {
						return time.Millisecond
					}
					timedRowCount = len(f.readTimes)
					return pageDuration
				}
				f.startScan(0, 12*time.Second)
				f.world.Run(4 * time.Second)
				f.startClient("r1").offerUniqueKeys(1500, 3*time.Second, "price", false)
				injectFault(f)
				earlierRowCount := f.scannedRowCount
				f.world.Run(15 * time.Second)
				if f.scannedRowCount == earlierRowCount || f.scannedRowCount > len(f.readTimes) {
					t.Errorf("the scan read %d rows, %d before the fault, expected more after it, and at most the %d audited", f.scannedRowCount, earlierRowCount, len(f.readTimes))
				}
				f.checkIdle()
			})
		}
	}
}
