// Package clock reads a monotonic clock that counts time spent suspended, which
// I4 requires and Go's monotonic clock omits.
package clock

import (
	"fmt"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// Instant is a reading of one machine's clock, in nanoseconds. Instants of
// different machines are not comparable.
type Instant int64

// Never is earlier than any reading. Subtracting it from a reading does not overflow.
const Never Instant = math.MinInt64 / 2

// FreshnessBound is the 2 s staleness bound less a margin for clock drift (I4).
const FreshnessBound = 1900 * time.Millisecond

// Now reads the clock with a system call: call it once per batch, not per key.
func Now() Instant {
	var reading unix.Timespec
	if err := readClock(&reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, err))
	}
	return Instant(reading.Nano())
}

// Add returns the instant that is duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }
