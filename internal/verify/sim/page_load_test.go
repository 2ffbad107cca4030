package sim

import (
	"time"

	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

const (
	itemsPerPage = 8
	// freshTimeout is the latency within which a read counts as served.
	freshTimeout = 250 * time.Millisecond
	// A connection has at most maxPipelinedPages at its server, and maxUnreadPages
	// in its socket. Its client drops further pages.
	maxPipelinedPages, maxUnreadPages = 32, 32
	writesPerSecond                   = 20
	// sampleInterval is the resolution of pageLoad.samples.
	sampleInterval = 250 * time.Millisecond
)

// pageLoad offers pages in an open loop, and counts the reads that are served.
type pageLoad struct {
	simulation *simulation
	// pageRates holds the pages per second of each region.
	pageRates []float64
	// sendPage passes a page of one region to a client.
	sendPage func(region int, reads []*call)
	// samples counts each region's reads by the time at which they were offered.
	samples [][]loadSample
}

type loadSample struct{ offeredCount, freshCount int }

func startPageLoad(s *simulation, pageRate float64, sendPage func(int, []*call)) *pageLoad {
	l := &pageLoad{simulation: s, sendPage: sendPage, samples: make([][]loadSample, s.Regions)}
	for region := range s.Regions {
		l.pageRates = append(l.pageRates, pageRate)
		l.offerPages(region)
	}
	s.repeatDuringFaults(writesPerSecond, func() {
		n, write := s.clients.chooseServer(s.fleet.caches), s.clients.drawWrite(history.NewKey(0, l.drawItem()))
		n.process.CPU.Enqueue(func() { n.startCall(write) })
	})
	return l
}

// drawItem returns a hot item for a tenth of the reads.
func (l *pageLoad) drawItem() uint64 {
	s := l.simulation
	if drawBool(s.random, 0.1) {
		return uint64(s.random.IntN(s.HotItems))
	}
	return s.random.Uint64N(s.Dataset.Items)
}

func (l *pageLoad) offerPages(region int) {
	s := l.simulation
	if !s.isInjectingFaults() {
		return
	}
	s.world.Schedule(drawInterval(s.random, l.pageRates[region]), func() { l.offerPages(region) })
	offeredAt := s.world.GetElapsed()
	index := int(offeredAt / sampleInterval)
	for len(l.samples[region]) <= index {
		l.samples[region] = append(l.samples[region], loadSample{})
	}
	countReply := func(o *history.Operation) {
		if o.Outcome == history.OutcomeOK && o.Received-offeredAt <= freshTimeout {
			l.samples[region][index].freshCount++
		}
	}
	var reads []*call
	for range itemsPerPage {
		item := l.drawItem()
		for family := range dataset.Families {
			read := newRead(history.NewKey(family, item))
			read.onFinish = countReply
			reads = append(reads, read)
		}
	}
	l.samples[region][index].offeredCount += len(reads)
	l.sendPage(region, reads)
}

// getFreshShare covers the reads of one region that were offered from start to end.
func (l *pageLoad) getFreshShare(region int, start, end time.Duration) float64 {
	var total loadSample
	for _, sample := range l.samples[region][start/sampleInterval : end/sampleInterval] {
		total.offeredCount += sample.offeredCount
		total.freshCount += sample.freshCount
	}
	return float64(total.freshCount) / float64(max(total.offeredCount, 1))
}
