package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
)

// Counters holds how often each path was reached, by name.
type Counters map[string]int64

func (e *environment) count(name string) { e.result.Counters[name]++ }

// readMetrics returns the counters and the gauges of p, by name and label values.
func readMetrics(p *process) (counters, gauges map[string]float64) {
	families, err := p.registry.Gather()
	requireNoError(err)
	counters, gauges = map[string]float64{}, map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			name := family.GetName()
			for _, label := range metric.GetLabel() {
				name += "{" + label.GetValue() + "}"
			}
			if metric.Counter != nil {
				counters[name] = metric.GetCounter().GetValue()
			} else {
				gauges[name] = metric.GetGauge().GetValue()
			}
		}
	}
	return counters, gauges
}

func (e *environment) countMetrics(p *process) {
	counters, _ := readMetrics(p)
	for name, value := range counters {
		e.result.Counters["metric: "+name] += int64(value)
	}
}

// logHandler counts the warnings and errors of one machine, and traces its log.
type logHandler struct {
	*environment
	machine *machine
}

func (e *environment) newLogger(m *machine) *slog.Logger { return slog.New(logHandler{e, m}) }

// Enabled omits the debug level, at which Pebble's goroutines log.
func (logHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (h logHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h logHandler) WithGroup(string) slog.Handler { return h }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	if record.Level >= slog.LevelWarn {
		h.count(fmt.Sprintf("warning: %s: %s", h.machine.role, record.Message))
	}
	if h.trace != nil {
		var attributes strings.Builder
		for attribute := range record.Attrs {
			attributes.WriteString(" " + attribute.String())
		}
		h.writeTrace("%v %v %s%s", h.machine, record.Level, record.Message, &attributes)
	}
	return nil
}
