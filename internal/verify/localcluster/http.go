package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/status"
)

const probeTimeout = 2 * time.Second

// fetchPath returns the body of a 200 reply to a GET of path.
func (p *Process) fetchPath(ctx context.Context, path string) (content []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	client := status.Client{HTTP: p.HTTPClient}
	if err := client.Fetch(ctx, http.MethodGet, p.HTTPAddr, path, nil, func(reply io.Reader) (err error) {
		content, err = io.ReadAll(reply)
		return err
	}); err != nil {
		return nil, fmt.Errorf("%s: GET %s: %w", p.Name, path, err)
	}
	return content, nil
}

// CheckReady returns nil if /readyz returns 200.
func (p *Process) CheckReady(ctx context.Context) error {
	_, err := p.fetchPath(ctx, "/readyz")
	return err
}

// Metrics maps each counter and gauge to its value. A key is either a series as
// /metrics spells it, such as lodestar_partitions{state="warm"}, or a name, whose
// value is the sum of its series.
type Metrics map[string]float64

// ScrapeMetrics reads /metrics.
func (p *Process) ScrapeMetrics(ctx context.Context) (Metrics, error) {
	content, err := p.fetchPath(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(content))
	if err != nil {
		return nil, fmt.Errorf("%s: parse /metrics: %w", p.Name, err)
	}
	metrics := Metrics{}
	for name, family := range families {
		for _, series := range family.GetMetric() {
			value := series.GetCounter().GetValue() + series.GetGauge().GetValue()
			metrics[name] += value
			var labels []string
			for _, label := range series.GetLabel() {
				labels = append(labels, label.GetName()+"="+strconv.Quote(label.GetValue()))
			}
			if len(labels) > 0 {
				metrics[name+"{"+strings.Join(labels, ",")+"}"] = value
			}
		}
	}
	return metrics, nil
}

// ExportOrigin makes each shard's active origin write its export to one new directory.
func (f *Fleet) ExportOrigin(ctx context.Context, exportDirectory string) error {
	operator := operate.Operator{Client: (&config.Operator{Fleet: f.settings, HTTPClient: f.httpClient}).NewStatusClient(), Progress: f.progress}
	options := f.newExportOptions(exportDirectory)
	for _, shard := range f.settings.ListShards() {
		options.Shard = shard.GetShard()
		if _, err := operator.ExportOrigin(ctx, options); err != nil {
			return err
		}
	}
	return nil
}
