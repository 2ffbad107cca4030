package loadgen

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

const (
	// defaultLargeValueBytes exceeds the log's default inline limit of 4 KiB.
	defaultLargeValueBytes = 4<<10 + 1
	maxRate                = 1e9
	maxRetryCount          = 100
)

// Mix is the offered load. Rates are per second for the whole fleet, divided
// evenly among the regions. The zero Mix offers nothing.
type Mix struct {
	// ReadRate counts key reads, which are sent as pages of 8 items x 3 families.
	ReadRate float64 `toml:"read_rate"`
	// WriteRate counts writes, with the same skew as the reads.
	WriteRate float64 `toml:"write_rate"`
	// DeleteShare is the share of deletes among the writes of WriteRate, HotWriteRate and RESPRate.
	DeleteShare float64 `toml:"delete_share"`

	// HotKey is the key for the next three fields. The default is price:{0}.
	HotKey string `toml:"hot_key"`
	// HotReadShare is the share of ReadRate that is sent as single reads of HotKey.
	HotReadShare float64 `toml:"hot_read_share"`
	// HotWriteRate counts writes of HotKey, in addition to WriteRate.
	HotWriteRate float64 `toml:"hot_write_rate"`
	// IsHotKeyLarge makes those writes LargeValueBytes long.
	IsHotKeyLarge bool `toml:"hot_key_is_large"`

	// LargeKeyShare is the share of keys whose writes are LargeValueBytes long.
	LargeKeyShare float64 `toml:"large_key_share"`
	// LargeValueBytes defaults to 1 byte more than the log's default inline limit,
	// which makes the records plain invalidations.
	LargeValueBytes int `toml:"large_value_bytes"`

	// CrawlerRate counts reads of distinct keys that never exist, on separate clients.
	CrawlerRate float64 `toml:"crawler_rate"`

	// ChurnReadRate and ChurnWriteRate count operations on a moving window of keys
	// outside the base data set. Each key is read for 4 s while absent, for 4 s
	// while it is created, deleted and re-created, and for 8 s after that.
	ChurnReadRate  float64 `toml:"churn_read_rate"`
	ChurnWriteRate float64 `toml:"churn_write_rate"`

	// TurnoverRate counts sets of keys that were never used. Each is deleted a second after its set ends.
	TurnoverRate float64 `toml:"turnover_rate"`

	// RESPRate counts commands in pipelines that are aimed at random nodes,
	// and mix plain, STRICT and MINVERSION reads with 1 write in 8.
	RESPRate float64 `toml:"resp_rate"`

	// MaxRetries is how often a Go client repeats a refused operation.
	MaxRetries int `toml:"max_retries"`
	// IgnoresRetryAfter makes each retry immediate.
	IgnoresRetryAfter bool `toml:"ignores_retry_after"`
}

// Validate returns an error that names each field that is out of range.
func (m Mix) Validate() error {
	var problems []error
	for _, field := range []struct {
		name         string
		value, limit float64
	}{
		{"read_rate", m.ReadRate, maxRate},
		{"write_rate", m.WriteRate, maxRate},
		{"delete_share", m.DeleteShare, 1},
		{"hot_read_share", m.HotReadShare, 1},
		{"hot_write_rate", m.HotWriteRate, maxRate},
		{"large_key_share", m.LargeKeyShare, 1},
		{"large_value_bytes", float64(m.LargeValueBytes), keyspace.MaxValueBytes},
		{"crawler_rate", m.CrawlerRate, maxRate},
		{"churn_read_rate", m.ChurnReadRate, maxRate},
		{"churn_write_rate", m.ChurnWriteRate, maxRate},
		{"turnover_rate", m.TurnoverRate, maxRate},
		{"resp_rate", m.RESPRate, maxRate},
		{"max_retries", float64(m.MaxRetries), maxRetryCount},
	} {
		if isInRange := field.value >= 0 && field.value <= field.limit; !isInRange {
			problems = append(problems, fmt.Errorf("%s is %v, expected 0 to %.0f", field.name, field.value, field.limit))
		}
	}
	if _, err := m.parseHotKey(); err != nil {
		problems = append(problems, fmt.Errorf("hot_key: %w", err))
	}
	return errors.Join(problems...)
}

func (m Mix) parseHotKey() (history.Key, error) {
	if m.HotKey == "" {
		return history.NewKey(0, 0), nil
	}
	return history.ParseKey(m.HotKey)
}

// activeMix is a valid Mix with its defaults applied.
type activeMix struct {
	Mix
	hotKey history.Key
}

// drawWriteKind returns a set or a delete.
func (m *activeMix) drawWriteKind(random *rand.Rand) history.Kind {
	if m.DeleteShare > 0 && random.Float64() < m.DeleteShare {
		return history.KindDelete
	}
	return history.KindSet
}

// isLarge reports whether the writes of key are LargeValueBytes long.
func (m *activeMix) isLarge(key history.Key) bool {
	return m.IsHotKeyLarge && key == m.hotKey || float64(key.Hash()>>11)/(1<<53) < m.LargeKeyShare
}
