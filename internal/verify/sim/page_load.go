package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/verify/history"
)

const (
	// slowdown is the factor by which a simulated core is slower than a real one, so
	// that a seed saturates it with fewer reads.
	slowdown = 50
	// freshTimeout is the latency within which a read counts as served.
	freshTimeout = 250 * time.Millisecond
	// From maxRecoveryTime after a trigger's end, minFreshShare of the reads must be served (I9).
	maxRecoveryTime = 3 * time.Second
	minFreshShare   = 0.999
	// sampleInterval is the resolution of pageLoad.samples.
	sampleInterval = 250 * time.Millisecond
	// initialPageRate is each group's pages per second before the calibration.
	initialPageRate = 20
)

var systemCosts = rpctest.Costs{Task: 500 * time.Nanosecond * slowdown, SocketCall: 2 * time.Microsecond * slowdown, Kibibyte: 300 * time.Nanosecond * slowdown}

// pageOptions describes the pages of a pageLoad, and their servers.
type pageOptions struct {
	connectionsPerNode int
	// keyCost is that of parsing a key and formatting its reply.
	keyCost  time.Duration
	drawPage func() []*call
	// acceptsPage, unless nil, returns false if the page and its connection must be drawn again.
	acceptsPage func(*pageServer, []*call) bool
}

// pageLoad offers pages to groups of nodes in an open loop, and counts the reads that are served.
type pageLoad struct {
	*environment
	options   pageOptions
	startedAt time.Duration
	isStopped bool
	pageCount int
	// pageRates holds the pages per second of each group.
	pageRates []float64
	// connections holds those of each group. A group without any loses its pages.
	connections [][]*pageConnection
	// samples counts each group's reads by the time at which they were offered.
	samples []map[time.Duration]*loadSample
}

type loadSample struct{ offeredCount, freshCount int }

// startPageLoad requires nodes that have a CPU.
func startPageLoad(e *environment, groups [][]*machine, options pageOptions) *pageLoad {
	l := &pageLoad{environment: e, options: options, startedAt: e.world.GetElapsed()}
	for group, nodes := range groups {
		l.pageRates = append(l.pageRates, initialPageRate)
		l.samples = append(l.samples, map[time.Duration]*loadSample{})
		l.connections = append(l.connections, connectPipelinedClients(nodes, options))
		l.offerPages(group)
	}
	return l
}

func (l *pageLoad) stopLoad() { l.isStopped = true }

func (l *pageLoad) getSample(group int, at time.Duration) *loadSample {
	start := (at - l.startedAt).Truncate(sampleInterval)
	if l.samples[group][start] == nil {
		l.samples[group][start] = new(loadSample)
	}
	return l.samples[group][start]
}

func (l *pageLoad) offerPages(group int) {
	if l.isStopped {
		return
	}
	l.world.Schedule(drawInterval(l.random, l.pageRates[group]), func() { l.offerPages(group) })
	offeredAt := l.world.GetElapsed()
	sample := l.getSample(group, offeredAt)
	reads, connection := l.drawRoutedPage(group)
	countReply := func(o *history.Operation) {
		if o.Outcome == history.OutcomeOK && o.Received-offeredAt <= freshTimeout {
			sample.freshCount++
		}
	}
	for _, read := range reads {
		read.onFinish = countReply
	}
	l.pageCount++
	sample.offeredCount += len(reads)
	if connection != nil {
		connection.sendPage(reads)
	}
}

// drawRoutedPage returns a nil connection if group has none.
func (l *pageLoad) drawRoutedPage(group int) (reads []*call, connection *pageConnection) {
	const maxDrawCount = 1000
	for range maxDrawCount {
		if reads = l.options.drawPage(); len(l.connections[group]) == 0 {
			break
		}
		connection = choose(l.random, l.connections[group]...)
		if l.options.acceptsPage == nil || l.options.acceptsPage(connection.pageServer, reads) {
			break
		}
	}
	return reads, connection
}

// measureUtilization runs the world for duration, and returns the utilization of the busiest core.
func measureUtilization(world *rpctest.World, cpus []*rpctest.CPU, duration time.Duration) float64 {
	busyTimes := make([]time.Duration, len(cpus))
	for index, cpu := range cpus {
		busyTimes[index] = -cpu.GetBusyTime()
	}
	world.Run(duration)
	for index, cpu := range cpus {
		busyTimes[index] += cpu.GetBusyTime()
	}
	return slices.Max(busyTimes).Seconds() / duration.Seconds()
}

func (l *pageLoad) multiplyRates(rates []float64, factor float64, duration time.Duration) {
	original := slices.Clone(rates)
	scaleRates(rates, factor)
	l.world.Schedule(duration, func() { copy(rates, original) })
}

func scaleRates(rates []float64, factor float64) {
	for index := range rates {
		rates[index] *= factor
	}
}

// getFreshShare covers the reads of one group that were offered from start to end.
func (l *pageLoad) getFreshShare(group int, start, end time.Duration) float64 {
	var total loadSample
	for at := start; at < end; at += sampleInterval {
		total.offeredCount += l.getSample(group, at).offeredCount
		total.freshCount += l.getSample(group, at).freshCount
	}
	return float64(total.freshCount) / float64(max(total.offeredCount, 1))
}

func (l *pageLoad) checkFreshShare(description string, start, end time.Duration) {
	for group := range l.samples {
		if share := l.getFreshShare(group, start, end); share < minFreshShare {
			l.addViolation(fmt.Sprintf("I9: %.2f%% of the reads of node group %d were fresh within %v %s, expected at least %.1f%%",
				100*share, group, freshTimeout, description, 100*minFreshShare))
		}
	}
}

// checkNextSecond runs the world through the next whole samples of one second, and checks them.
func (l *pageLoad) checkNextSecond(description string) {
	start := l.startedAt + (l.world.GetElapsed() - l.startedAt + sampleInterval - 1).Truncate(sampleInterval)
	l.world.Run(start + time.Second + freshTimeout - l.world.GetElapsed())
	l.checkFreshShare(description, start, start+time.Second)
}
