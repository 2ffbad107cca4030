package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/testsize"
)

// runWithDefect runs load without faults on a fleet in which addDefect has broken something.
func runWithDefect(addDefect func(*simulation)) *Result {
	c := drawConfig(1)
	c.Regions, c.NodesPerRegion, c.Partitions, c.Preload = 2, 2, 4, -1
	c.Dataset.Items, c.Dataset.CatalogBytes, c.HotItems = 30, 40, 2
	c.Budget, c.InlineLimit, c.ReadRate, c.WriteRate, c.FaultRate, c.FaultDuration = 24, 0, 200, 10, 0, 5*time.Second
	return newSimulation(1, c, nil).execute(func(s *simulation) {
		addDefect(s)
		s.faults.runFaultSchedule()
	})
}

// tamperWith changes every message of one type in transit.
func tamperWith[Message wire.Message](change func(Message)) func(*simulation) {
	return func(s *simulation) {
		s.world.OnDeliver = func(from, to rpc.Address, frame []byte, message wire.Message) {
			s.observeDelivery(from, to, frame, message)
			if typed, isType := message.(Message); isType {
				change(typed)
			}
		}
	}
}

// addOldHeads zeroes every head. That shows only if a head overtakes records, so
// each node also gets its records one message late, which true heads would reveal.
func addOldHeads(s *simulation) {
	heldRecords := map[rpc.Address]wire.Records{}
	s.world.OnDeliver = func(from, to rpc.Address, frame []byte, message wire.Message) {
		s.observeDelivery(from, to, frame, message)
		switch message := message.(type) {
		case *wire.HeadReply:
			message.Head.Index = 0
		case *wire.Records:
			message.Records = slices.Clone(message.Records)
			*message, heldRecords[to] = heldRecords[to], *message
		}
	}
}

func TestChecksDetectDefects(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	if result := runWithDefect(func(*simulation) {}); len(result.Violations) > 0 {
		t.Fatalf("the fleet fails without a defect: %v", result)
	}
	for _, test := range []struct {
		name      string
		addDefect func(*simulation)
		expected  string
	}{
		{"lost records", tamperWith(func(m *wire.Records) { m.Records = nil }), "bounded staleness"},
		{"old heads", addOldHeads, "STRICT"},
		{"wrong evidence", tamperWith(func(m *wire.OriginReadReply) { m.Evidence.WrittenAt = 0 }), "I2"},
		{"changed values", tamperWith(func(m *wire.FetchReply) { clear(m.Value) }), "durability"},
		{"too many permits", tamperWith(func(m *wire.ShareState) {
			for index := range m.Shares {
				m.Shares[index].PermitCount = 100
			}
		}), "budget"},
		{"records that change nothing", func(s *simulation) {
			s.world.Schedule(3*time.Second, func() {
				s.fleet.caches[0].process.node.markApplied(s.keys.focusKey, appliedRecord{version: 1000})
			})
		}, "after it applied the record"},
		{"permanent partition", func(s *simulation) {
			s.network.impairNetwork(&impairment{senders: s.fleet.replicas, receivers: s.fleet.caches[:1]}, time.Hour)
		}, "recovery"},
		{"panic", tamperWith(func(*wire.Heartbeat) { panic("defect") }), "panic: defect"},
	} {
		t.Run(test.name, func(t *testing.T) {
			result := runWithDefect(test.addDefect)
			if !slices.ContainsFunc(result.Violations, func(v checker.Violation) bool { return strings.Contains(v.Description, test.expected) }) {
				t.Fatalf("expected a violation that mentions %q: %v", test.expected, result)
			}
		})
	}
}
