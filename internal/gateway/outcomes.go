package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/router"
	"example.com/lodestar/internal/status"
)

const (
	minRetryAfter = 100 * time.Millisecond
	// deadlineSlack is by how much the deadlines of reads that share an outcome may differ.
	deadlineSlack = 50 * time.Millisecond
	// deadlineMargin keeps a shared outcome, at the router's next tick, within each request's timeout.
	deadlineMargin = deadlineSlack + router.TickInterval
)

// The reasons of refusals, and of writes with an unknown result.
const (
	reasonStarting     = "the gateway has not yet read the log's head"
	reasonStopped      = "the gateway is shutting down"
	reasonOverloaded   = "too many requests are pending on the gateway"
	reasonShardBacklog = "too many requests for the key's shard are pending on the gateway"
	reasonTimeout      = "no fresh value was available within the request timeout"
	reasonBelowFloor   = "the node's answer could be older than one that the gateway has returned"
	reasonPredecessor  = "an earlier write of this connection is pending on another route to the origin"
	reasonLogReplaced  = "the log was replaced"
)

// outcomes completes and counts requests. It is safe for concurrent use.
type outcomes struct {
	region                   string
	timeout                  time.Duration
	readsBySource            [frontend.SourceOrigin + 1]prometheus.Counter
	writesByStatus           [frontend.StatusInvalid + 1]prometheus.Counter
	staleReads, refusedReads prometheus.Counter
	copyHits                 prometheus.Counter
	readWait, writeDuration  prometheus.Histogram
}

func newOutcomes(options *Options) *outcomes {
	factory := promauto.With(options.Registerer)
	newCounters := func(name, help string) func(...string) prometheus.Counter {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"outcome"}).WithLabelValues
	}
	reads := newCounters("lodestar_gateway_reads_total", "Client key reads, by the source of a fresh answer, or stale or refused.")
	writes := newCounters("lodestar_gateway_writes_total", "Client writes.")
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: flow.LatencyBuckets})
	}
	o := &outcomes{
		readWait:      newHistogram("lodestar_gateway_read_wait_seconds", "Time from arrival to any outcome, of a sample of the reads that no copy answered."),
		writeDuration: newHistogram("lodestar_gateway_write_seconds", "Time from the arrival of a write to its acknowledgement."),
		region:        options.Member.Region, timeout: options.RequestTimeout - deadlineMargin, staleReads: reads("stale"), refusedReads: reads("refused"),
		copyHits: factory.NewCounter(prometheus.CounterOpts{Name: "lodestar_gateway_copy_hits_total", Help: "Reads that the hit path answered from a hot copy."}),
		writesByStatus: [...]prometheus.Counter{
			frontend.StatusOK: writes("acknowledged"), frontend.StatusRefused: writes("refused"),
			frontend.StatusUnknown: writes("unknown"), frontend.StatusInvalid: writes("invalid"),
		},
	}
	for source := range o.readsBySource {
		o.readsBySource[source] = reads(frontend.Source(source).String())
	}
	return o
}

func (o *outcomes) getDeadline(request *frontend.Request) clock.Instant {
	deadline := request.ReceivedAt.Add(o.timeout)
	if request.Deadline != 0 {
		return min(deadline, request.Deadline)
	}
	return deadline
}

// makeRefusal takes the jitter of its retry-after from the low digits of a clock reading.
func makeRefusal(code frontend.RefusalCode, reason string, reading clock.Instant) frontend.Result {
	jitter := time.Duration(uint64(reading) * 1000 % uint64(minRetryAfter))
	return frontend.Result{Status: frontend.StatusRefused, Code: code, Reason: reason, RetryAfter: minRetryAfter + jitter}
}

func (o *outcomes) refuse(request *frontend.Request, code frontend.RefusalCode, reason string) {
	refusal := makeRefusal(code, reason, request.ReceivedAt)
	o.complete(request, &refusal)
}

func (o *outcomes) complete(request *frontend.Request, result *frontend.Result) {
	switch {
	case request.Operation != frontend.OperationRead:
		o.writesByStatus[result.Status].Inc()
	case result.Status == frontend.StatusRefused:
		o.refusedReads.Inc()
	case result.IsStale:
		o.staleReads.Inc()
	case result.Status == frontend.StatusOK:
		o.readsBySource[result.Source].Inc()
	}
	request.Done(*result)
}

func (o *outcomes) getCounts() (status.Reads, status.Writes) {
	read := func(counter prometheus.Counter) uint64 { return uint64(status.ReadMetric(counter)) }
	reads := status.Reads{
		Local: read(o.readsBySource[frontend.SourceLocal]), Peer: read(o.readsBySource[frontend.SourcePeer]),
		Origin: read(o.readsBySource[frontend.SourceOrigin]), Stale: read(o.staleReads), Refused: read(o.refusedReads),
	}
	return reads, status.Writes{
		Acknowledged: read(o.writesByStatus[frontend.StatusOK]), Refused: read(o.writesByStatus[frontend.StatusRefused]),
		Unknown: read(o.writesByStatus[frontend.StatusUnknown]), Invalid: read(o.writesByStatus[frontend.StatusInvalid]),
	}
}
