package nearcache

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

// drawRank approximates a Zipf distribution over keyCount keys by its continuous form. An exponent of 0 is uniform.
func drawRank(random *rand.Rand, exponent float64, keyCount int) uint64 {
	power := 1 - exponent
	low, high := math.Pow(0.5, power), math.Pow(float64(keyCount)+0.5, power)
	return uint64(math.Pow(low+random.Float64()*(high-low), 1/power) + 0.5)
}

// traffic counts what a cache costs and saves. A refresh is a fetch too.
type traffic struct{ readCount, fetchCount, putCount float64 }

// readKey reads as a proxy does, from a server that answers at once.
func (t *traffic) readKey(c *Cache, now clock.Instant, key, value []byte) {
	hash := keyspace.HashKey(key)
	t.readCount++
	held := c.Get(hash, key)
	isHit := held != nil && held.CanAnswer(now, clock.Never)
	if isHit && !held.ClaimRefresh(now) {
		return
	}
	t.fetchCount++
	if isHit || c.CountMiss(now, hash) {
		t.putCount++
		c.Put(now, hash, &Copy{Entry: keyspace.Entry{Key: key, Value: value}, ValidAt: now})
	}
}

// BenchmarkAdmission compares the thresholds in virtual time, on 10 million keys with values of 100 bytes. Run it with -benchtime 1x.
func BenchmarkAdmission(b *testing.B) {
	for _, size := range []struct {
		name                 string
		limitBytes, readRate int
		duration             time.Duration
	}{{"gateway", 30 << 20, 1_000_000, 4 * time.Second}, {"sidecar", 1 << 20, 20_000, time.Minute}} {
		for _, exponent := range []float64{0, 0.8, 0.99, 1.2} {
			for _, hotReadCount := range []int{1, 2, 3, 4} {
				b.Run(fmt.Sprintf("%s/zipf=%v/count=%d", size.name, exponent, hotReadCount), func(b *testing.B) {
					var counts traffic
					random, key, value := rand.New(rand.NewPCG(1, 2)), make([]byte, 16), make([]byte, 100)
					for b.Loop() {
						c := New(size.limitBytes, hotReadCount)
						for elapsed := time.Duration(0); elapsed < size.duration; elapsed += time.Second / time.Duration(size.readRate) {
							binary.LittleEndian.PutUint64(key, drawRank(random, exponent, 10_000_000))
							counts.readKey(c, clock.Instant(elapsed), key, value)
						}
					}
					b.ReportMetric(100-100*counts.fetchCount/counts.readCount, "%saved")
					b.ReportMetric(100*counts.putCount/counts.readCount, "%put")
				})
			}
		}
	}
}
