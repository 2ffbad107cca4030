package flow

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/verify/knownissue"
)

// The modelled gateway has one queue, and a CPU quota of which its steady load needs 80%.
func TestGarbageCollectionUnderACPUQuotaShedsNothing(t *testing.T) {
	const pageDuration, pageBytes = 400 * time.Microsecond, 600
	const steadyGap = pageDuration * 5 / 4
	// collectionDelay is the measured latency during a collection at 0.15 core. See journal/defects/overload/collections-under-a-cpu-quota.md.
	const collectionDelay = 270 * time.Millisecond
	var shedder Shedder
	var now, arrivedAt clock.Instant
	offerPages := func(duration, arrivalGap time.Duration) (shedCount int) {
		for end := arrivedAt.Add(duration); arrivedAt < end; arrivedAt = arrivedAt.Add(arrivalGap) {
			if now = max(now, arrivedAt); shedder.ShouldShedInput(now, now.Sub(arrivedAt), pageBytes) {
				shedCount++
			} else {
				now = now.Add(pageDuration)
			}
		}
		return shedCount
	}
	offerPages(5*time.Second, steadyGap)
	offerPages(10*time.Second, steadyGap/10)
	offerPages(3*time.Second, steadyGap)
	earlierCount := offerPages(5*time.Second, steadyGap)
	now = now.Add(collectionDelay)
	var symptom error
	if shedCount := offerPages(time.Second, steadyGap); shedCount > 0 {
		symptom = fmt.Errorf("%d pages were shed at a collection 8 s after the spike, expected 0", shedCount)
	}
	knownissue.ExpectFailure(t, symptom)
	if laterCount := offerPages(5*time.Second, steadyGap); earlierCount > 0 || laterCount > 0 {
		t.Errorf("%d pages were shed before the collection's second and %d after it, expected 0", earlierCount, laterCount)
	}
}
