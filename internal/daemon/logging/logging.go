// Package logging builds the structured logger of a process. Its output is
// bounded in rate, because peers and clients can provoke most warnings at will.
package logging

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// Each call site writes at most maxRecordsPerWindow records in one rateWindow.
	maxRecordsPerWindow = 20
	rateWindow          = 10 * time.Second
)

// Options are the logging flags. The zero value selects text at the info level.
type Options struct {
	LogFormat string     `default:"text" enum:"text,json" help:"Format of the log on standard error: text (key=value) or json."`
	LogLevel  slog.Level `default:"info" placeholder:"info" help:"Least level that is logged: debug, info, warn or error."`
}

// New returns a logger that writes one line for each record to output.
func New(output io.Writer, options Options, registerer prometheus.Registerer) *slog.Logger {
	handlerOptions := &slog.HandlerOptions{Level: options.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(output, handlerOptions)
	if options.LogFormat == "json" {
		handler = slog.NewJSONHandler(output, handlerOptions)
	}
	recordCounts := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "lodestar_logged_records_total", Help: "Records of the process's own log, those over the rate limit included.",
	}, []string{"level"})
	for _, level := range []slog.Level{slog.LevelInfo, slog.LevelWarn, slog.LevelError} {
		recordCounts.WithLabelValues(level.String())
	}
	return slog.New(limitedHandler{handler, &rateLimiter{windows: map[callSite]*window{}}, recordCounts})
}

// callSite identifies a logging statement. Unlike a message, it cannot contain
// outside text (net/http's messages do), so the number of call sites is bounded.
type callSite = uintptr

type window struct {
	start                         time.Time
	writtenCount, suppressedCount int
}

type rateLimiter struct {
	mutex   sync.Mutex // guards windows
	windows map[callSite]*window
}

// admitRecord reports whether a record may be written and, if so, how many
// records of its call site were suppressed since the last one that was.
func (l *rateLimiter) admitRecord(record *slog.Record) (isAdmitted bool, suppressedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	w := l.windows[record.PC]
	if w == nil {
		w = new(window)
		l.windows[record.PC] = w
	}
	if record.Time.Sub(w.start) >= rateWindow {
		w.start, w.writtenCount = record.Time, 0
	}
	if w.writtenCount == maxRecordsPerWindow {
		w.suppressedCount++
		return false, 0
	}
	w.writtenCount++
	suppressedCount, w.suppressedCount = w.suppressedCount, 0
	return true, suppressedCount
}

type limitedHandler struct {
	slog.Handler
	limiter      *rateLimiter
	recordCounts *prometheus.CounterVec
}

func (h limitedHandler) Handle(ctx context.Context, record slog.Record) error {
	h.recordCounts.WithLabelValues(record.Level.String()).Inc()
	isAdmitted, suppressedCount := h.limiter.admitRecord(&record)
	if !isAdmitted {
		return nil
	}
	if suppressedCount > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int("suppressed", suppressedCount))
	}
	return h.Handler.Handle(ctx, record)
}

func (h limitedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	h.Handler = h.Handler.WithAttrs(attributes)
	return h
}

func (h limitedHandler) WithGroup(name string) slog.Handler {
	h.Handler = h.Handler.WithGroup(name)
	return h
}
