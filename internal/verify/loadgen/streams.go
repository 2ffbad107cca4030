package loadgen

import (
	"math"
	"math/rand/v2"
	"time"

	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen/schedule"
)

const (
	tickInterval = schedule.TickInterval
	// maxSchedulerRate bounds the planned calls per second of one goroutine. They take about a
	// tenth of its time, so that it catches up soon after a stall.
	maxSchedulerRate  = 40_000
	maxSchedulerCount = 64

	itemsPerPage = 8
	familyCount  = len(dataset.Families)
	keysPerPage  = itemsPerPage * familyCount

	// The churn window advances by one key each churnStep. Reads cover all of it,
	// and writes its second-newest quarter.
	churnStep       = 125 * time.Millisecond
	churnWindowKeys = 128
	// Crawled items are above every base item and churn item.
	firstCrawledItem = 2 * dataset.MaxItems
	// Turnover items are above those, and so many that none is drawn twice.
	firstTurnoverItem = 2 * firstCrawledItem
	turnoverItemCount = 1 << 56
	turnoverLifetime  = time.Second

	// streamsPerGroup streams have consecutive random sequences. It is fixed, so
	// that a further kind of stream changes no seed's keys.
	streamsPerGroup = 8
)

// streamKinds lists the Poisson processes of a Mix. getRate returns the calls per second for the whole fleet.
var streamKinds = [...]struct {
	drawCall func(s *scheduler, random *rand.Rand, scheduled time.Duration) *call
	getRate  func(*activeMix) float64
}{
	{(*scheduler).drawPage, func(m *activeMix) float64 { return m.ReadRate * (1 - m.HotReadShare) / float64(keysPerPage) }},
	{(*scheduler).drawWrite, func(m *activeMix) float64 { return m.WriteRate }},
	{(*scheduler).drawHotRead, func(m *activeMix) float64 { return m.ReadRate * m.HotReadShare }},
	{(*scheduler).drawHotWrite, func(m *activeMix) float64 { return m.HotWriteRate }},
	{(*scheduler).drawCrawl, func(m *activeMix) float64 { return m.CrawlerRate / float64(keysPerPage) }},
	{(*scheduler).drawChurnRead, func(m *activeMix) float64 { return m.ChurnReadRate }},
	{(*scheduler).drawChurnWrite, func(m *activeMix) float64 { return m.ChurnWriteRate }},
	{(*scheduler).drawPipeline, func(m *activeMix) float64 { return m.RESPRate / pipelineLength }},
	{(*scheduler).drawTurnover, func(m *activeMix) float64 { return m.TurnoverRate }},
}

// scheduler offers an equal share of one region's load, each call through a random client.
type scheduler struct {
	*region
	// clientRandom is apart from the streams' sources, so that the keys do not depend on the clients.
	clientRandom *rand.Rand
	// tickMix is the mix that gave the current call its rate.
	tickMix *activeMix
}

func (r *region) startSchedulers() {
	var callRate float64
	for _, kind := range streamKinds {
		callRate += kind.getRate(&activeMix{Mix: r.options.PlannedMix}) * r.getLoadShare()
	}
	schedulerCount := min(int(callRate/maxSchedulerRate), maxSchedulerCount-1) + 1
	for index := range schedulerCount {
		sequence := uint64(r.id)
		if part := r.options.Part; part != nil {
			// A later run draws other keys, so that the keys that no cache holds are new.
			sequence = uint64(part.Start.Unix())*MaxPartCount + uint64(part.Index)
		}
		sequence = sequence*streamsPerGroup + uint64(index)<<48
		s := &scheduler{region: r, clientRandom: rand.New(rand.NewPCG(^r.options.Seed, sequence))}
		streams := s.newStreams(sequence, r.getLoadShare()/float64(schedulerCount))
		r.calls.Go(func() { schedule.Run(r.loadContext, r.history.Start(), streams, r.offerDueRetries) })
	}
}

func (s *scheduler) newStreams(firstSequence uint64, loadShare float64) (streams []*schedule.Stream) {
	for index, kind := range streamKinds {
		var mix *activeMix
		streams = append(streams, &schedule.Stream{
			Random: rand.New(rand.NewPCG(s.options.Seed, firstSequence+uint64(index%streamsPerGroup)+uint64(index/streamsPerGroup)<<60)),
			GetRate: func() float64 {
				mix = s.mix.Load()
				return kind.getRate(mix) * loadShare * math.Float64frombits(s.loadFactorBits.Load())
			},
			Offer: func(random *rand.Rand, scheduled time.Duration) {
				s.tickMix = mix
				s.offerCall(kind.drawCall(s, random, scheduled), &s.inFlightByStream[index])
			},
		})
	}
	return streams
}

func (r *region) offerDueRetries(now time.Duration) {
	for _, retry := range r.waitingRetries.takeDue(now) {
		r.offerCall(retry, &r.retriesInFlight)
	}
}

func (s *scheduler) drawClient() application { return s.clients[s.clientRandom.IntN(len(s.clients))] }

func (s *scheduler) newSingleCall(class history.Class, kind history.Kind, key history.Key, scheduled time.Duration) *call {
	through := s.drawClient()
	if kind.IsWrite() && s.shouldUseDatabase() {
		through = application{adapter: databaseClient{s.region}}
	}
	return through.newCall(s.newOperation(class, kind, key, scheduled), 1)
}

func (s *scheduler) newPage(through application, class history.Class, scheduled time.Duration, drawItem func() uint64) *call {
	c := through.newCall(s.newOperation(class, history.KindGet, 0, scheduled), keysPerPage)
	for first := 0; first < keysPerPage; first += familyCount {
		item := drawItem()
		for familyIndex := range familyCount {
			operation := &c.operations[first+familyIndex]
			operation.Key, operation.PageIndex = history.NewKey(familyIndex, item), uint8(first+familyIndex+1)
		}
	}
	return c
}

func (s *scheduler) drawKey(random *rand.Rand) history.Key {
	return history.NewKey(random.IntN(familyCount), s.sampler.drawItem(random))
}

func (s *scheduler) drawPage(random *rand.Rand, scheduled time.Duration) *call {
	return s.newPage(s.drawClient(), history.ClassMain, scheduled, func() uint64 { return s.sampler.drawItem(random) })
}

func (s *scheduler) drawWrite(random *rand.Rand, scheduled time.Duration) *call {
	return s.newSingleCall(history.ClassMain, s.tickMix.drawWriteKind(random), s.drawKey(random), scheduled)
}

func (s *scheduler) drawHotRead(_ *rand.Rand, scheduled time.Duration) *call {
	return s.newSingleCall(history.ClassMain, history.KindGet, s.tickMix.hotKey, scheduled)
}

func (s *scheduler) drawHotWrite(random *rand.Rand, scheduled time.Duration) *call {
	return s.newSingleCall(history.ClassMain, s.tickMix.drawWriteKind(random), s.tickMix.hotKey, scheduled)
}

func (s *scheduler) drawCrawl(random *rand.Rand, scheduled time.Duration) *call {
	crawler := application{s.crawler, history.ClientNative}
	return s.newPage(crawler, history.ClassCrawler, scheduled, func() uint64 { return firstCrawledItem + random.Uint64N(firstCrawledItem) })
}

func (s *scheduler) getChurnKey(scheduled time.Duration, windowIndex int) history.Key {
	index := int(scheduled/churnStep) + windowIndex
	return history.NewKey(index%familyCount, s.options.Dataset.Items+uint64(index))
}

func (s *scheduler) drawChurnRead(random *rand.Rand, scheduled time.Duration) *call {
	return s.newSingleCall(history.ClassChurn, history.KindGet, s.getChurnKey(scheduled, random.IntN(churnWindowKeys)), scheduled)
}

func (s *scheduler) drawChurnWrite(random *rand.Rand, scheduled time.Duration) *call {
	kind := history.KindSet
	if random.IntN(2) == 0 {
		kind = history.KindDelete
	}
	key := s.getChurnKey(scheduled, churnWindowKeys/2+random.IntN(churnWindowKeys/4))
	return s.newSingleCall(history.ClassChurn, kind, key, scheduled)
}

func (s *scheduler) drawTurnover(random *rand.Rand, scheduled time.Duration) *call {
	key := history.NewKey(random.IntN(familyCount), firstTurnoverItem+random.Uint64N(turnoverItemCount))
	c := s.drawClient().newCall(s.newOperation(history.ClassChurn, history.KindSet, key, scheduled), 1)
	c.isDeletedLater = true
	return c
}

// scheduleDelete offers a delete of the key of set, which has ended, after turnoverLifetime.
func (r *region) scheduleDelete(set *call) {
	dueAt := r.history.Now() + turnoverLifetime
	operation := r.newOperation(history.ClassChurn, history.KindDelete, set.operations[0].Key, dueAt)
	r.offerLater(application{set.adapter, set.operations[0].Client}.newCall(operation, 1))
}

// offerLater offers c at its scheduled time.
func (r *region) offerLater(c *call) {
	if !r.waitingRetries.add(c.operations[0].Scheduled, c) {
		r.recordUnsent(c.operations)
	}
}
