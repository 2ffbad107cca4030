package flow

import (
	"math/rand/v2"
	"time"
)

// The bounds of the delay before a redial.
const (
	MinRedialDelay = 20 * time.Millisecond
	MaxRedialDelay = 250 * time.Millisecond
)

// Backoff spaces the dials of one link. The zero value starts at MinRedialDelay.
type Backoff struct{ delay time.Duration }

// TakeDelay returns a jittered delay, which doubles with each call up to maxDelay.
func (b *Backoff) TakeDelay(random *rand.Rand, maxDelay time.Duration) time.Duration {
	b.delay = min(max(2*b.delay, MinRedialDelay), maxDelay)
	return b.delay/2 + time.Duration(random.Int64N(int64(b.delay/2)))
}
