package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen/schedule"
)

// replyTimeout is how long the last replies may take after the end of a run.
const replyTimeout = 20 * time.Second

// Options describe the traffic to one server.
type Options struct {
	// Address is an IPv4 address and a port.
	Address  string
	Protocol Protocol
	Trace    *Trace
	Command  Command
	// KeysPerRequest is the pipeline depth, or the keys of one multi-key command.
	KeysPerRequest  int
	ConnectionCount int
	// ThreadCount threads poll without sleeping, so each needs a core to itself.
	ThreadCount int
	// RequestRate is the Poisson rate per second of an open loop. If it is 0, each
	// connection sends a request as soon as its previous one is answered.
	RequestRate float64
	// WriteRate is the Poisson rate per second of writes, on one more connection.
	WriteRate float64
	// HasUniformWrites draws the written keys uniformly, so that nearly all are distinct, instead of from Trace.
	HasUniformWrites bool
}

// Result describes a run in which every reply was right.
type Result struct {
	Elapsed              time.Duration
	KeyCount, WriteCount int
	// Latencies are those of an open loop's read requests, from the scheduled send time.
	Latencies history.Histogram
}

// Generator holds the connections to one server.
type Generator struct{ workers []*worker }

// worker is one thread's connections and counts.
type worker struct {
	Options
	readers []*connection
	// connections holds readers, and then the writer if this worker has it.
	connections   []*connection
	codec         valueCodec
	key, buffer   []byte
	tracePosition int
	writeNumber   uint32

	startedAt time.Time
	result    Result
}

// Connect opens the connections. The caller must close the Generator.
func Connect(options Options) (*Generator, error) {
	address, err := netip.ParseAddrPort(options.Address)
	if err != nil {
		return nil, err
	}
	options.ThreadCount = min(options.ThreadCount, options.ConnectionCount)
	g := &Generator{}
	for range options.ThreadCount {
		g.workers = append(g.workers, &worker{
			Options: options, codec: valueCodec{dataset: options.Trace.dataset},
			buffer: make([]byte, 256<<10), tracePosition: rand.IntN(len(options.Trace.keys)),
		})
	}
	for index := range options.ConnectionCount + 1 {
		descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		if err != nil {
			return nil, errors.Join(err, g.Close())
		}
		unix.CloseOnExec(descriptor)
		w, c := g.workers[index%len(g.workers)], &connection{descriptor: descriptor, isWriter: index == options.ConnectionCount}
		if w.connections = append(w.connections, c); !c.isWriter {
			w.readers = w.connections
		}
		if err := errors.Join(
			unix.Connect(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}),
			unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
			// A reset at close leaves no port in TIME_WAIT.
			unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
			unix.SetNonblock(descriptor, true),
		); err != nil {
			return nil, errors.Join(fmt.Errorf("connect to %s: %w", address, err), g.Close())
		}
	}
	return g, nil
}

// Close closes the connections.
func (g *Generator) Close() (err error) {
	for _, w := range g.workers {
		for _, c := range w.connections {
			err = errors.Join(err, unix.Close(c.descriptor))
		}
	}
	return err
}

// WarmUp is Run without writes, which a node may refuse while it accepts thousands of connections.
func (g *Generator) WarmUp(ctx context.Context, duration time.Duration) error {
	_, err := g.runWorkers(ctx, duration, 0)
	return err
}

// Run sends requests for duration, and waits for their replies. After an error, g can only be closed.
func (g *Generator) Run(ctx context.Context, duration time.Duration) (Result, error) {
	return g.runWorkers(ctx, duration, g.workers[0].WriteRate)
}

func (g *Generator) runWorkers(ctx context.Context, duration time.Duration, writeRate float64) (Result, error) {
	group, ctx := errgroup.WithContext(ctx)
	startedAt := time.Now()
	for _, w := range g.workers {
		group.Go(func() error { return w.run(ctx, duration, writeRate) })
	}
	err := group.Wait()
	total := Result{Elapsed: time.Since(startedAt)}
	for _, w := range g.workers {
		total.KeyCount += w.result.KeyCount
		total.WriteCount += w.result.WriteCount
		total.Latencies.Merge(&w.result.Latencies)
	}
	return total, err
}

func (w *worker) run(ctx context.Context, duration time.Duration, writeRate float64) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readRate := w.RequestRate / float64(w.ThreadCount)
	if len(w.connections) == len(w.readers) {
		writeRate = 0 // Another worker has the writer.
	}
	w.result = Result{}
	var (
		polled      []unix.PollFd
		waiting     []*connection
		sendFailure error
		nextReader  int
	)
	reads := schedule.NewStream(readRate, func(scheduled time.Duration) {
		nextReader = (nextReader + 1) % len(w.readers)
		sendFailure = cmp.Or(sendFailure, w.sendRequest(w.readers[nextReader], scheduled))
	})
	writes := schedule.NewStream(writeRate, func(scheduled time.Duration) {
		sendFailure = cmp.Or(sendFailure, w.sendRequest(w.connections[len(w.readers)], scheduled))
	})
	for w.startedAt = time.Now(); sendFailure == nil && ctx.Err() == nil; {
		now := time.Since(w.startedAt)
		reads.OfferDueCalls(min(now, duration))
		writes.OfferDueCalls(min(now, duration))
		polled, waiting = polled[:0], waiting[:0]
		for _, c := range w.connections {
			if len(c.output) > 0 {
				sendFailure = cmp.Or(sendFailure, c.flushOutput())
			} else if readRate == 0 && now < duration && !c.isWriter && !c.isWaiting() {
				sendFailure = cmp.Or(sendFailure, w.sendRequest(c, now))
			}
			if c.isWaiting() {
				polled, waiting = append(polled, unix.PollFd{Fd: int32(c.descriptor), Events: unix.POLLIN}), append(waiting, c)
			}
		}
		switch {
		case len(waiting) == 0 && now >= duration:
			return sendFailure
		case now >= duration+replyTimeout:
			return fmt.Errorf("%d connections have no reply %v after the last request", len(waiting), replyTimeout)
		}
		if _, err := unix.Poll(polled, 0); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		for index, c := range waiting {
			if polled[index].Revents == 0 {
				continue
			}
			if err := w.receiveReplies(c); err != nil {
				return err
			}
		}
	}
	return cmp.Or(sendFailure, ctx.Err())
}

func (w *worker) recordReply(c *connection, latency time.Duration) {
	if c.isWriter {
		w.result.WriteCount++
		return
	}
	w.result.KeyCount += w.KeysPerRequest
	if w.RequestRate > 0 {
		w.result.Latencies.Add(latency)
	}
}
