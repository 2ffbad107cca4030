package logging

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	maxQueuedBytes = 256 << 10
	// writeTimeout bounds a caller's wait for the output, and flushTimeout that of an exiting process.
	writeTimeout = 20 * time.Millisecond
	flushTimeout = 500 * time.Millisecond
)

// Stderr is the process's standard error. Flush it before the process exits.
var Stderr = NewQueuedWriter(os.Stderr)

// NewServerLogger returns a logger on Stderr, and keeps a closed pipe there from ending the process.
func NewServerLogger(options Options, registerer prometheus.Registerer) *slog.Logger {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	promauto.With(registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "lodestar_log_output_dropped_bytes_total", Help: "Bytes of the process's own log that a blocked or closed standard error did not take.",
	}, func() float64 { return float64(Stderr.droppedBytes.Load()) })
	return New(Stderr, options, registerer)
}

// QueuedWriter isolates its callers from an output that blocks. A Write normally returns
// once the output has its data, so that a crash loses no record.
type QueuedWriter struct {
	output       io.Writer
	droppedBytes atomic.Int64

	mutex sync.Mutex // guards the fields below
	queue []byte
	// drained is nil while no write is in progress, and is closed when that holds again.
	drained chan struct{}
	// busySince is when drained was created. Timeouts count from it, so a stall delays callers only once.
	busySince time.Time
}

// NewQueuedWriter returns a QueuedWriter that writes to output.
func NewQueuedWriter(output io.Writer) *QueuedWriter { return &QueuedWriter{output: output} }

// Write queues data, or drops all of it if the queue has reached maxQueuedBytes. It never fails.
func (w *QueuedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	if len(w.queue) < maxQueuedBytes {
		w.queue = append(w.queue, data...)
	} else {
		w.droppedBytes.Add(int64(len(data)))
	}
	if w.drained == nil {
		w.drained, w.busySince = make(chan struct{}), time.Now()
		go w.drainQueue()
	}
	w.mutex.Unlock()
	w.waitUntilDrained(writeTimeout)
	return len(data), nil
}

// Flush waits for the queued data, unless the output has been busy for flushTimeout.
func (w *QueuedWriter) Flush() { w.waitUntilDrained(flushTimeout) }

func (w *QueuedWriter) waitUntilDrained(timeout time.Duration) {
	w.mutex.Lock()
	drained, remaining := w.drained, timeout-time.Since(w.busySince)
	w.mutex.Unlock()
	if drained != nil && remaining > 0 {
		select {
		case <-drained:
		case <-time.After(remaining):
		}
	}
}

func (w *QueuedWriter) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		data := w.queue
		w.queue = nil
		w.mutex.Unlock()
		writtenBytes, _ := w.output.Write(data) // There is no other output for the error.
		w.droppedBytes.Add(int64(len(data) - writtenBytes))
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}
