package sim

import (
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

func TestOnlyARepeatedInvalidationMayBeHeldLonger(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	result := runWithDefect(func(s *simulation) {
		s.world.Run(3 * time.Second)
		m := s.fleet.caches[0]
		n := m.process.node
		m.process.ClockDrift = 0
		for index, expected := range []time.Duration{270 * time.Millisecond, 1320 * time.Millisecond} {
			// The load never reads this key, and its fetch is never answered.
			key := history.NewKey(0, 1000+uint64(index))
			n.fetches[^uint64(index)] = observedFetch{key: key}
			n.fills.addReference(key)
			for version := range keyspace.Version(index + 1) {
				record := keyspace.Record{Index: 1000}
				record.Key, record.Version, record.Kind = key.Append(nil), version+1, keyspace.KindInvalidated
				m.process.Do(func() { n.observeRecord(&record) })
			}
			if s.world.Run(expected - time.Millisecond); m.invalidations[key].version != 0 {
				t.Errorf("%d invalidations count as applied before %v", index+1, expected)
			}
			if s.world.Run(2 * time.Millisecond); m.invalidations[key].version == 0 {
				t.Errorf("%d invalidations do not count as applied after %v", index+1, expected)
			}
		}
	})
	if len(result.Violations) > 0 {
		t.Error(result)
	}
}
