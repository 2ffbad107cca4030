package checker

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/testsize"
)

// countViolationsNaively applies the ordering promises to every pair of operations.
func countViolationsNaively(builders []builder) (counts [promiseCount]int64) {
	for _, read := range builders {
		if read.Kind.IsWrite() {
			continue
		}
		count := func(promise Promise, isRelated func(other builder) bool) {
			if slices.ContainsFunc(builders, func(other builder) bool {
				return other.Key == read.Key && other.Version > read.Version && isRelated(other)
			}) {
				counts[promise]++
			}
		}
		count(BoundedStaleness, func(other builder) bool { return read.Sent-other.Received >= StalenessBound })
		count(MonotonicPerNode, func(other builder) bool { return other.Node == read.Node && other.Received < read.Sent })
		count(MonotonicPerNode, func(other builder) bool {
			return read.Connection != 0 && other.Connection == read.Connection && other.Position < read.Position
		})
		count(Strict, func(other builder) bool {
			return read.Kind == history.KindStrictGet && other.Kind.IsWrite() && other.Received < read.Sent
		})
	}
	return counts
}

func TestOrderingMatchesNaiveChecker(t *testing.T) {
	testsize.SkipIfShort(t)
	var totals [promiseCount]int64
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var builders []builder
		for position := range uint32(60) {
			sent := 500 * random.IntN(12) // Coarse times put many pairs on a boundary.
			b := newBuilder(history.Kind(random.IntN(4)), sent, sent+500*random.IntN(3), keyspace.Version(sent/1000+random.IntN(4)), x)
			b.Node = history.NodeID(1 + random.IntN(2))
			builders = append(builders, b.withKey(history.NewKey(0, random.Uint64N(3))).onConnection(random.Uint32N(3), position))
		}
		report, expected := checkOperations(builders), countViolationsNaively(builders)
		for _, promise := range []Promise{BoundedStaleness, MonotonicPerNode, Strict} {
			totals[promise] += expected[promise]
			if actual := report.Verdicts[promise].ViolationCount; actual != expected[promise] {
				t.Fatalf("seed %d: %v has %d violations, expected %d", seed, promise, actual, expected[promise])
			}
		}
	}
	if min(totals[BoundedStaleness], totals[MonotonicPerNode], totals[Strict]) == 0 {
		t.Fatalf("violation totals are %v, expected some for each ordering promise", totals)
	}
}

// newLinearizableHistory returns a history of 325,000 operations/s on 3M skewed
// keys, of which 45% are writes and 1 write in 100 is unknown.
func newLinearizableHistory(operationCount int, hotReadShare float64) *history.History {
	type state struct {
		version keyspace.Version
		digest  history.Digest
	}
	h, random := history.New(testNodes), rand.New(rand.NewPCG(1, 2))
	states := make([]state, 3_000_000)
	for index := range operationCount {
		item, isWrite := uint64(math.Pow(float64(len(states)), random.Float64())), random.IntN(100) < 45
		if !isWrite && random.Float64() < hotReadShare {
			item = 1
		}
		instant := time.Second + time.Duration(index)*time.Second/325_000
		o := operation{
			Key: history.NewKey(0, testOptions.Dataset.Items+item), Node: history.NodeID(1 + random.IntN(2)), Outcome: history.OutcomeOK,
			Sent: instant - time.Duration(random.Int64N(5e7)), Received: instant + time.Duration(random.Int64N(5e7)),
		}
		if isWrite {
			o.Kind, states[item] = history.KindSet, state{keyspace.Version(index + 1), history.Digest(index + 1)}
		}
		o.Version, o.Digest = states[item].version, states[item].digest
		if isWrite && random.IntN(100) == 0 {
			o.Outcome, o.Version = history.OutcomeUnknown, 0
		}
		h.Append(o)
	}
	return h
}

func TestOneFaultInLargeHistory(t *testing.T) {
	const operationCount = 50_000
	h := newLinearizableHistory(operationCount, 0)
	if report := Check(h, testOptions); !report.Holds() || report.Verdicts[Durability].CheckedCount < operationCount*99/100 {
		t.Fatalf("linearizable history of %d operations:\n%v", operationCount, report)
	}
	h.Append(operation(newGet(9000, 9001, 0, history.Absent).withKey(history.NewKey(0, testOptions.Dataset.Items+1))))
	report := Check(h, testOptions)
	if report.Verdicts[BoundedStaleness].ViolationCount != 1 || report.Verdicts[MonotonicPerNode].ViolationCount != 1 {
		t.Fatalf("expected one violation each of staleness and monotonicity:\n%v", report)
	}
}

func BenchmarkCheck45Million(b *testing.B) {
	for name, hotReadShare := range map[string]float64{"zipf": 0, "hot-key": 0.5} {
		b.Run(name, func(b *testing.B) {
			h := newLinearizableHistory(45_000_000, hotReadShare)
			for b.Loop() {
				if report := Check(h, testOptions); !report.Holds() {
					b.Fatal(report)
				}
			}
		})
	}
}
