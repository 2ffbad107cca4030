package routing

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
)

// The test observes the cause: a forwarded read's timeout is the request timeout less this round trip.
func TestHandshakeDelayedByAPauseIsNoRoundTrip(t *testing.T) {
	var l Link
	l.RecordDial(0)
	l.RecordPong(millisecond)
	l.RecordPing(100 * millisecond)
	l.RecordDisconnect(3600*millisecond, rand.New(rand.NewPCG(1, 1)), MaxRedialDelay)
	l.RecordDial(3700 * millisecond)
	l.RecordPong(5400 * millisecond)
	var symptom error
	if roundTrip := l.GetRoundTrip(); roundTrip >= time.Second {
		symptom = fmt.Errorf("round trip = %v, expected less than the request timeout of 1s", roundTrip)
	}
	knownissue.ExpectFailure(t, symptom)
}
