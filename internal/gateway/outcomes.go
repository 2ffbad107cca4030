package gateway

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/cpu"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/router"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/traffic"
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
	reasonStarting    = "the gateway has not yet read the log's head"
	reasonStopped     = "the gateway is shutting down"
	reasonOverloaded  = "too many requests are pending on the gateway or sidecar"
	reasonShardQueue  = "too many requests for the key's shard are pending on the gateway"
	reasonTimeout     = "no fresh value was available within the request timeout"
	reasonBelowFloor  = "the node's answer could be older than one that the gateway or sidecar has returned"
	reasonPredecessor = "an earlier write of this connection is pending on another route to the origin"
	reasonLogReplaced = "the log was replaced"
)

// readCounts has cache lines of its own, because a dispatcher changes it for each key.
type readCounts struct {
	bySource       [frontend.SourceOrigin + 1]atomic.Uint64
	stale, refused atomic.Uint64
	// copyHits counts the local reads of the hit path, which bySource omits.
	copyHits atomic.Uint64
	_        cpu.CacheLinePad
}

// outcomes completes and counts requests. It is safe for concurrent use.
type outcomes struct {
	region  string
	timeout time.Duration
	traffic *traffic.Recorder
	// reads is one of allReads, which has an element for each dispatcher and a last one for all other goroutines.
	reads                   *readCounts
	allReads                []readCounts
	writesByStatus          [frontend.StatusInvalid + 1]prometheus.Counter
	readWait, writeDuration prometheus.Histogram
}

func newOutcomes(options *ProxyOptions, metricNamespace string) *outcomes {
	factory := promauto.With(options.Registerer)
	writes := factory.NewCounterVec(prometheus.CounterOpts{Namespace: metricNamespace, Name: "writes_total", Help: "Client writes."}, []string{"outcome"}).WithLabelValues
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Namespace: metricNamespace, Name: name, Help: help, Buckets: flow.LatencyBuckets})
	}
	o := &outcomes{
		readWait:      newHistogram("read_wait_seconds", "Time from arrival to any outcome, of a sample of the reads that no copy answered."),
		writeDuration: newHistogram("write_seconds", "Time from the arrival of a write to its acknowledgement."),
		traffic:       options.Traffic,
		region:        options.Member.Region, timeout: options.RequestTimeout - deadlineMargin, allReads: make([]readCounts, len(options.Dispatchers)+1),
		writesByStatus: [...]prometheus.Counter{
			frontend.StatusOK: writes("acknowledged"), frontend.StatusRefused: writes("refused"),
			frontend.StatusUnknown: writes("unknown"), frontend.StatusInvalid: writes("invalid"),
		},
	}
	o.reads = &o.allReads[len(options.Dispatchers)]
	o.registerReads(factory, metricNamespace)
	return o
}

func (o *outcomes) registerReads(factory promauto.Factory, metricNamespace string) {
	for outcome, getCount := range map[string]func(status.Reads) uint64{
		"local": func(r status.Reads) uint64 { return r.Local }, "peer": func(r status.Reads) uint64 { return r.Peer },
		"origin": func(r status.Reads) uint64 { return r.Origin }, "stale": func(r status.Reads) uint64 { return r.Stale },
		"refused": func(r status.Reads) uint64 { return r.Refused },
	} {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Namespace: metricNamespace, Name: "reads_total", Help: "Client key reads, by the source of a fresh answer, or stale or refused.", ConstLabels: prometheus.Labels{"outcome": outcome},
		}, func() float64 { return float64(getCount(o.sumReads())) })
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Namespace: metricNamespace, Name: "copy_hits_total", Help: "Reads that the hit path answered from a hot copy."},
		func() float64 { return float64(o.reads.copyHits.Load()) })
}

// forDispatcher returns the same outcomes, with the read counts of the dispatcher with this index.
func (o *outcomes) forDispatcher(index int) *outcomes {
	own := *o
	own.reads = &o.allReads[index]
	return &own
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
		o.reads.refused.Add(1)
	case result.IsStale:
		o.reads.stale.Add(1)
	case result.Status == frontend.StatusOK:
		o.reads.bySource[result.Source].Add(1)
	}
	if request.Operation == frontend.OperationRead {
		o.traffic.RecordRead(request.Key, result)
	}
	request.Done(*result)
}

func (o *outcomes) sumReads() (sum status.Reads) {
	for index := range o.allReads {
		counts := &o.allReads[index]
		sum.Local += counts.bySource[frontend.SourceLocal].Load() + counts.copyHits.Load()
		sum.Peer += counts.bySource[frontend.SourcePeer].Load()
		sum.Origin += counts.bySource[frontend.SourceOrigin].Load()
		sum.Stale += counts.stale.Load()
		sum.Refused += counts.refused.Load()
	}
	return sum
}

func (o *outcomes) sumWrites() status.Writes {
	read := func(outcome frontend.Status) uint64 { return uint64(status.ReadMetric(o.writesByStatus[outcome])) }
	return status.Writes{
		Acknowledged: read(frontend.StatusOK), Refused: read(frontend.StatusRefused), Unknown: read(frontend.StatusUnknown), Invalid: read(frontend.StatusInvalid),
	}
}
