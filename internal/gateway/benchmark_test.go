package gateway

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/router"
)

// instantDispatcher answers each page at once, in virtual time.
type instantDispatcher struct {
	now     clock.Instant
	outcome router.Outcome
}

func (d *instantDispatcher) Do(turn func(clock.Instant)) { turn(d.now) }
func (d *instantDispatcher) GetNow() clock.Instant       { return d.now }

func (d *instantDispatcher) Submit(now clock.Instant, operations ...*router.Operation) {
	d.outcome.SentAt, d.outcome.ReceivedAt = now, now
	for _, operation := range operations {
		operation.Handler.HandleOutcome(&d.outcome)
	}
}

// BenchmarkUniformPage is the proxy's own cost for a page of 24 among 3 million keys, at 700,000 keys/s. Nearly all miss.
func BenchmarkUniformPage(b *testing.B) {
	const pageKeyCount = 24
	d := &instantDispatcher{now: clock.Instant(time.Hour), outcome: router.Outcome{Result: makeAnswer(startHead, 0), Node: &wire.Member{}}}
	d.outcome.Value = make([]byte, 100)
	options := &ProxyOptions{Dispatchers: []Dispatcher{d}, SelectDispatcher: func() int { return 0 }, Memory: PlanMemory(1<<30, 1), RequestTimeout: time.Second}
	p := newProxy(options, "benchmark", 1, clock.NewStepDetector(d.GetNow, func() time.Duration { return 0 }))
	p.history.adoptHead(keyspace.Offset{LogID: testLogID, Index: startHead})
	keys, results, requests := make([][]byte, pageKeyCount), make([]frontend.Result, pageKeyCount), make([]frontend.Request, pageKeyCount)
	var misses []*frontend.Request
	for b.Loop() {
		d.now = d.now.Add(pageKeyCount * time.Second / 700_000)
		for index := range keys {
			keys[index] = strconv.AppendInt(append(keys[index][:0], "price:"...), rand.Int64N(3_000_000), 10)
		}
		p.ReadLocal(d.now, keys, results)
		misses = misses[:0]
		for index := range results {
			if results[index].Status == frontend.StatusPending {
				requests[index] = frontend.Request{Key: keys[index], ReceivedAt: d.now, CopiesValue: true, Done: func(frontend.Result) {}}
				misses = append(misses, &requests[index])
			}
		}
		p.Submit(misses...)
	}
}
