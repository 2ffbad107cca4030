package router

import (
	"bytes"
	"testing"
	"time"
)

func TestReadSharesNoReplyThatTimesOutEarlier(t *testing.T) {
	key := []byte("shared")
	for firstTimeout, expectedCount := range map[time.Duration]int{5 * time.Millisecond: 2, time.Second - time.Millisecond: 1, 2 * time.Second: 1} {
		f := newFixture(Config{})
		for _, timeout := range []time.Duration{firstTimeout, time.Second} {
			f.Submit(f.now, &Operation{Key: key, Deadline: f.now.Add(timeout), Handler: f})
		}
		f.Advance(f.now)
		if count := bytes.Count(f.sockets[0].output, key); count != expectedCount {
			t.Errorf("reads with timeouts of %v and 1s were sent as %d requests, expected %d", firstTimeout, count, expectedCount)
		}
	}
}
