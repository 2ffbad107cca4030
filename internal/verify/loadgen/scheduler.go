package loadgen

import (
	"math/rand/v2"
	"sync"
	"time"

	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

const (
	tickInterval = time.Millisecond

	itemsPerPage = 8
	familyCount  = len(dataset.Families)
	keysPerPage  = itemsPerPage * familyCount

	// The churn window advances by one key each churnStep. Reads cover all of it,
	// and writes its second-newest quarter.
	churnStep       = 125 * time.Millisecond
	churnWindowKeys = 128
	// Crawled items are above every base item and churn item.
	firstCrawledItem = 2 * dataset.MaxItems
)

// pagePool holds the operations of pages that have been recorded.
var pagePool = sync.Pool{New: func() any { return new([keysPerPage]history.Operation) }}

// limiter bounds the number of calls in flight.
type limiter chan struct{}

// stream is one Poisson process of calls from one region.
type stream struct {
	// getRate returns the calls per second for the whole fleet.
	getRate func(*activeMix) float64
	// drawCall returns the next call.
	drawCall func(random *rand.Rand, scheduled time.Duration) call

	random   *rand.Rand
	inFlight limiter
	// untilNext is the time to the next call, in units of the mean interval.
	untilNext float64
}

// call is operations that are offered together.
type call struct {
	operations []history.Operation
	// send performs the operations and records them.
	send func([]history.Operation)
}

func (r *region) newStreams() []*stream {
	streams := []*stream{
		{drawCall: r.drawPage, getRate: func(m *activeMix) float64 { return m.ReadRate * (1 - m.HotReadShare) / float64(keysPerPage) }},
		{drawCall: r.drawWrite, getRate: func(m *activeMix) float64 { return m.WriteRate }},
		{drawCall: r.drawHotRead, getRate: func(m *activeMix) float64 { return m.ReadRate * m.HotReadShare }},
		{drawCall: r.drawHotWrite, getRate: func(m *activeMix) float64 { return m.HotWriteRate }},
		{drawCall: r.drawCrawl, getRate: func(m *activeMix) float64 { return m.CrawlerRate / float64(keysPerPage) }},
		{drawCall: r.drawChurnRead, getRate: func(m *activeMix) float64 { return m.ChurnReadRate }},
		{drawCall: r.drawChurnWrite, getRate: func(m *activeMix) float64 { return m.ChurnWriteRate }},
		{drawCall: r.drawPipeline, getRate: func(m *activeMix) float64 { return m.RESPRate / pipelineLength }},
	}
	firstStream := uint64(r.id) * uint64(len(streams))
	if part := r.options.Part; part != nil {
		// A later run draws other keys, so that the keys that no cache holds are new.
		firstStream = (uint64(part.Start.Unix())*MaxPartCount + uint64(part.Index)) * uint64(len(streams))
	}
	for index, s := range streams {
		s.random = rand.New(rand.NewPCG(r.options.Seed, firstStream+uint64(index)))
		s.inFlight = make(limiter, r.options.MaxInFlight)
		s.untilNext = s.random.ExpFloat64()
	}
	return streams
}

// runScheduler offers each call that has become due. After a stall it offers the
// overdue calls at once, with their original scheduled times, also if the load
// has been stopped meanwhile.
func (r *region) runScheduler() {
	streams := r.newStreams()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for previous, isStopped := r.history.Now(), false; !isStopped; {
		r.tickMix = r.mix.Load()
		<-ticker.C
		isStopped = r.loadContext.Err() != nil
		now := r.history.Now()
		for _, s := range streams {
			r.offerDueCalls(s, s.getRate(r.tickMix)*r.getLoadShare(), previous, now)
		}
		for _, retry := range r.waitingRetries.takeDue(now) {
			r.startCall(r.retries, retry)
		}
		previous = now
	}
}

func (r *region) offerDueCalls(s *stream, rate float64, from, to time.Duration) {
	expectedCount := rate * (to - from).Seconds()
	for ; s.untilNext < expectedCount; s.untilNext += s.random.ExpFloat64() {
		scheduled := from + time.Duration(s.untilNext/rate*float64(time.Second))
		r.startCall(s.inFlight, s.drawCall(s.random, scheduled))
	}
	s.untilNext -= expectedCount
}

// startCall sends a call in the background, or records it as unsent.
func (r *region) startCall(inFlight limiter, c call) {
	select {
	case inFlight <- struct{}{}:
		r.calls.Go(func() {
			c.send(c.operations)
			<-inFlight
		})
	default:
		r.recordUnsent(c.operations)
	}
}

func (g *Generator) recordUnsent(operations []history.Operation) {
	now := g.history.Now()
	for index := range operations {
		operation := &operations[index]
		operation.Sent, operation.Received, operation.Outcome = now, now, history.OutcomeUnsent
	}
	g.history.Append(operations...)
}

func (r *region) newOperation(class history.Class, kind history.Kind, key history.Key, scheduled time.Duration) history.Operation {
	return history.Operation{Scheduled: scheduled, Key: key, Region: r.id, Class: class, Kind: kind}
}

func (r *region) newSingleCall(class history.Class, kind history.Kind, key history.Key, scheduled time.Duration) call {
	operations := []history.Operation{r.newOperation(class, kind, key, scheduled)}
	if kind.IsWrite() {
		return call{operations, r.sendWrite}
	}
	return call{operations, r.sendReads}
}

func (r *region) newPage(class history.Class, scheduled time.Duration, drawItem func() uint64) []history.Operation {
	operations := pagePool.Get().(*[keysPerPage]history.Operation)[:0]
	for range itemsPerPage {
		item := drawItem()
		for familyIndex := range familyCount {
			operation := r.newOperation(class, history.KindGet, history.NewKey(familyIndex, item), scheduled)
			operation.PageIndex = uint8(len(operations) + 1)
			operations = append(operations, operation)
		}
	}
	return operations
}

func (r *region) drawKey(random *rand.Rand) history.Key {
	return history.NewKey(random.IntN(familyCount), r.sampler.drawItem(random))
}

func (r *region) drawPage(random *rand.Rand, scheduled time.Duration) call {
	return call{r.newPage(history.ClassMain, scheduled, func() uint64 { return r.sampler.drawItem(random) }), r.sendPage}
}

func (r *region) sendPage(operations []history.Operation) {
	r.sendReads(operations)
	pagePool.Put((*[keysPerPage]history.Operation)(operations))
}

func (r *region) drawWrite(random *rand.Rand, scheduled time.Duration) call {
	return r.newSingleCall(history.ClassMain, r.tickMix.drawWriteKind(random), r.drawKey(random), scheduled)
}

func (r *region) drawHotRead(_ *rand.Rand, scheduled time.Duration) call {
	return r.newSingleCall(history.ClassMain, history.KindGet, r.tickMix.hotKey, scheduled)
}

func (r *region) drawHotWrite(random *rand.Rand, scheduled time.Duration) call {
	return r.newSingleCall(history.ClassMain, r.tickMix.drawWriteKind(random), r.tickMix.hotKey, scheduled)
}

func (r *region) drawCrawl(random *rand.Rand, scheduled time.Duration) call {
	page := r.newPage(history.ClassCrawler, scheduled, func() uint64 { return firstCrawledItem + random.Uint64N(firstCrawledItem) })
	return call{page, func(operations []history.Operation) { r.sendReadsThrough(r.crawler, operations) }}
}

func (r *region) getChurnKey(scheduled time.Duration, windowIndex int) history.Key {
	index := int(scheduled/churnStep) + windowIndex
	return history.NewKey(index%familyCount, r.options.Dataset.Items+uint64(index))
}

func (r *region) drawChurnRead(random *rand.Rand, scheduled time.Duration) call {
	return r.newSingleCall(history.ClassChurn, history.KindGet, r.getChurnKey(scheduled, random.IntN(churnWindowKeys)), scheduled)
}

func (r *region) drawChurnWrite(random *rand.Rand, scheduled time.Duration) call {
	kind := history.KindSet
	if random.IntN(2) == 0 {
		kind = history.KindDelete
	}
	key := r.getChurnKey(scheduled, churnWindowKeys/2+random.IntN(churnWindowKeys/4))
	return r.newSingleCall(history.ClassChurn, kind, key, scheduled)
}
