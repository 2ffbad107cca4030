package history

import "time"

const (
	// FreshLatency is the latency within which a fresh answer counts as Fresh.
	FreshLatency = 250 * time.Millisecond
	// ReplyDeadline is the latency within which a reply counts as Answered: a
	// node's default request timeout of 1 s, plus FreshLatency for the network.
	ReplyDeadline = time.Second + FreshLatency
	// RefusalLatency is the latency within which a refusal counts as RefusedPromptly.
	RefusalLatency = 100 * time.Millisecond
)

// Metric is a property that an operation has or lacks.
type Metric uint8

// The metrics.
const (
	// Reads is every offered key read, sent or not.
	Reads Metric = iota
	// Fresh is a read answered fresh within FreshLatency.
	Fresh
	// Local is a Fresh read from the memory of a node in the client's own region.
	Local
	// FromOrigin is a read answered fresh by an origin read, at any latency.
	FromOrigin
	// Late is a read answered fresh after FreshLatency.
	Late
	// Stale is a read answered marked-stale.
	Stale
	// Refused is a read answered with retry-after.
	Refused
	// Failed is a read that was sent and got an error or no reply.
	Failed
	// Unsent is a read that was never sent.
	Unsent
	// Answered is a read that got a value or retry-after within ReplyDeadline.
	Answered
	// AnsweredInTime is a read that got a value or retry-after within FreshLatency.
	AnsweredInTime
	// RefusedPromptly is a read answered with retry-after or marked-stale within RefusalLatency.
	RefusedPromptly
	// Writes is every offered write, sent or not.
	Writes
	// Acknowledged is an acknowledged write.
	Acknowledged
	// RefusedWrites is a write answered with retry-after.
	RefusedWrites
	// UnknownWrites is a write that may or may not have been applied.
	UnknownWrites
	metricCount
)

// Counts holds the number of operations with each Metric.
type Counts [metricCount]int64

// Add returns the sum of c and other.
func (c Counts) Add(other Counts) Counts {
	for metric := range c {
		c[metric] += other[metric]
	}
	return c
}

// Sub returns c less earlier.
func (c Counts) Sub(earlier Counts) Counts {
	for metric := range c {
		c[metric] -= earlier[metric]
	}
	return c
}

// GetShare returns the share of offered reads, or for a write metric of offered
// writes, that have metric. It is 0 if none was offered.
func (c Counts) GetShare(metric Metric) float64 { return getRatio(c[metric], c.GetOffered(metric)) }

// GetOffered returns the offered reads, or for a write metric the offered writes.
func (c Counts) GetOffered(metric Metric) int64 {
	if metric >= Writes {
		return c[Writes]
	}
	return c[Reads]
}

func getRatio(part, whole int64) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}

func isFresh(o *Operation) bool { return o.Outcome == OutcomeOK && o.Latency() <= FreshLatency }

// countOperation adds count operations that are scored as o is.
func (h *History) countOperation(c *Counts, o *Operation, count int64) {
	if o.Kind.IsWrite() {
		countWrite(c, o, count)
		return
	}
	c[Reads] += count
	switch o.Outcome {
	case OutcomeUnsent:
		c[Unsent] += count
		return
	case OutcomeInvalid, OutcomeUnknown:
		c[Failed] += count
		return
	case OutcomeStale:
		c[Stale] += count
	case OutcomeRefused:
		c[Refused] += count
	case OutcomeOK:
		if o.Source == SourceOrigin {
			c[FromOrigin] += count
		}
		if !isFresh(o) {
			c[Late] += count
			break
		}
		c[Fresh] += count
		if o.Source == SourceLocal && o.Node != NoNode && h.nodeRegions[o.Node] == o.Region {
			c[Local] += count
		}
	}
	if o.Latency() <= ReplyDeadline {
		c[Answered] += count
	}
	if o.Latency() <= FreshLatency {
		c[AnsweredInTime] += count
	}
	if o.Outcome != OutcomeOK && o.Latency() <= RefusalLatency {
		c[RefusedPromptly] += count
	}
}

func countWrite(c *Counts, o *Operation, count int64) {
	c[Writes] += count
	switch o.Outcome {
	case OutcomeOK, OutcomeCommitted:
		c[Acknowledged] += count
	case OutcomeRefused:
		c[RefusedWrites] += count
	case OutcomeUnknown:
		c[UnknownWrites] += count
	}
}
