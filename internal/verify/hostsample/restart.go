package hostsample

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// hotShare of a node's entries answers most reads, because the hottest entries are copied first.
const hotShare = 0.1

// series is the samples of one process and its machine.
type series struct {
	name, role, region string
	samples            []Sample
	// times has the delay of each phase's end after the restart. It is nil unless the process has restarted.
	times *phaseTimes
}

// The phases of a node's restart, in order.
const (
	phaseReady = iota
	phaseHot
	phaseHalf
	phaseWarm
	phaseCount
)

var phaseNames = [phaseCount]string{"Ready", "Hottest 10% copied", "Half copied", "Warm"}

// unfinished is the time of a phase that had not ended by the last sample.
const unfinished = time.Duration(1<<63 - 1)

type phaseTimes [phaseCount]time.Duration

// Restart is what the machines did while cache nodes restarted empty.
type Restart struct {
	// startedAt is the start of the first new process.
	startedAt time.Time
	all       []*series
	// restarted is in the order in which the nodes were warm.
	restarted []*series
}

// FindRestart returns the restart of cache nodes between from and to, or nil without one.
func FindRestart(samplesByHost map[string][]Sample, from, to time.Time) *Restart {
	restart := &Restart{all: splitSeries(samplesByHost, from, to)}
	for _, s := range restart.all {
		if index := s.findRestartIndex(); index > 0 && s.role == "cache" {
			restart.restarted = append(restart.restarted, s)
			startedAt := time.UnixMilli(int64(s.getProcess(index).StartedAt * 1000))
			if restart.startedAt.IsZero() || startedAt.Before(restart.startedAt) {
				restart.startedAt = startedAt
			}
		}
	}
	if len(restart.restarted) == 0 {
		return nil
	}
	for _, s := range restart.restarted {
		s.times = s.findPhaseTimes(restart.startedAt)
	}
	slices.SortStableFunc(restart.restarted, func(a, b *series) int { return cmp.Compare(a.times[phaseWarm], b.times[phaseWarm]) })
	return restart
}

// splitSeries returns one series for each process, with the samples in which it answered.
func splitSeries(samplesByHost map[string][]Sample, from, to time.Time) []*series {
	byName := map[string]*series{}
	for _, samples := range samplesByHost {
		for _, sample := range samples {
			if sample.At.Before(from) || sample.At.After(to) {
				continue
			}
			for name, process := range sample.Processes {
				byName[name] = cmp.Or(byName[name], &series{name: name, role: process.Role, region: process.Region})
				byName[name].samples = append(byName[name].samples, sample)
			}
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *series) int { return cmp.Compare(a.name, b.name) })
}

func (s *series) getProcess(index int) Process { return s.samples[index].Processes[s.name] }

// findRestartIndex returns the index of the first sample of a later process than the first sample's, or -1.
// A start time is derived from the machine's boot time, which is known only to a second.
func (s *series) findRestartIndex() int {
	return slices.IndexFunc(s.samples, func(sample Sample) bool { return sample.Processes[s.name].StartedAt > s.getProcess(0).StartedAt+2 })
}

func (s *series) findPhaseTimes(startedAt time.Time) *phaseTimes {
	former, times := s.getProcess(0), &phaseTimes{unfinished, unfinished, unfinished, unfinished}
	for _, sample := range s.samples[s.findRestartIndex():] {
		process := sample.Processes[s.name]
		isWarm := process.IsReady && process.WarmingCount == 0 && process.WarmCount > 0
		for phase, hasEnded := range [phaseCount]bool{process.IsReady, process.EntryCount >= hotShare*former.EntryCount, process.EntryCount >= former.EntryCount/2, isWarm} {
			if hasEnded || isWarm {
				times[phase] = min(times[phase], sample.At.Sub(startedAt))
			}
		}
	}
	return times
}

// usage is what a process and its machine did between two samples.
type usage struct {
	seconds float64
	// The shares are of the machine's time, and have a sum of 1.
	processShare, otherShare, diskShare, stolenShare, idleShare float64
	processSeconds, entryCount, receivedBytes, sentBytes        float64
	queueDelay, probeDuration                                   time.Duration
}

// measureUsage covers the samples from the restart until duration after it. It returns false without two of them.
func (s *series) measureUsage(startedAt time.Time, duration time.Duration) (usage, bool) {
	samples := slices.DeleteFunc(slices.Clone(s.samples[max(s.findRestartIndex(), 0):]), func(sample Sample) bool {
		return sample.At.Before(startedAt) || sample.At.Sub(startedAt) > duration
	})
	if len(samples) < 2 {
		return usage{}, false
	}
	first, last := samples[0], samples[len(samples)-1]
	before, after := first.Processes[s.name], last.Processes[s.name]
	busy := last.UserSeconds + last.KernelSeconds - first.UserSeconds - first.KernelSeconds
	disk, stolen, idle := last.DiskWaitSeconds-first.DiskWaitSeconds, last.StolenSeconds-first.StolenSeconds, last.IdleSeconds-first.IdleSeconds
	total, processSeconds := busy+disk+stolen+idle, after.CPUSeconds-before.CPUSeconds
	own := min(processSeconds/float64(last.CoreCount), busy)
	delaySeconds := (after.QueueDelaySeconds - before.QueueDelaySeconds) / max(after.QueueDelaySamplesCount-before.QueueDelaySamplesCount, 1)
	return usage{
		seconds:      last.At.Sub(first.At).Seconds(),
		processShare: own / total, otherShare: (busy - own) / total, diskShare: disk / total, stolenShare: stolen / total, idleShare: idle / total,
		processSeconds: processSeconds, entryCount: after.EntryCount - before.EntryCount,
		receivedBytes: after.ReceivedBytes - before.ReceivedBytes, sentBytes: after.SentBytes - before.SentBytes,
		queueDelay:    time.Duration(delaySeconds * float64(time.Second)),
		probeDuration: selectQuantile(samples, 0.5, func(sample Sample) time.Duration { return sample.ProbeDuration }),
	}, true
}

// selectQuantile returns the least value that at least share of the items do not exceed.
func selectQuantile[Item any, Value cmp.Ordered](items []Item, share float64, getValue func(Item) Value) Value {
	values := make([]Value, len(items))
	for index, item := range items {
		values[index] = getValue(item)
	}
	slices.Sort(values)
	return values[max(int(share*float64(len(values))+0.999)-1, 0)]
}
