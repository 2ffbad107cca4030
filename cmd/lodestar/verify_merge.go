package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/verify/scenario"
)

type verifyMergeCommand struct {
	Files []string   `arg:"" type:"existingfile" help:"The result of each generator, and HOST.cpu for the host of each cache node."`
	JSON  bool       `name:"json" help:"Print the report as JSON."`
	Plot  reportPath `placeholder:"FILE" help:"Also write the plots alone, as SVG."`

	reportFlags `embed:""`
}

func (c *verifyMergeCommand) Run() error {
	var parts []*scenario.PartResult
	samplesByHost := map[string][]scenario.CPUSample{}
	for _, path := range c.Files {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if host, hasSamples := strings.CutSuffix(filepath.Base(path), ".cpu"); hasSamples {
			samplesByHost[host], err = parseCPUSamples(string(content))
		} else {
			parts = append(parts, new(scenario.PartResult))
			err = decodePartResult(content, parts[len(parts)-1])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	samplesByNode := map[string][]scenario.CPUSample{}
	for _, part := range parts {
		for _, node := range part.Nodes {
			host, _, _ := net.SplitHostPort(node.Addr)
			samplesByNode[node.Name] = samplesByHost[host]
		}
	}
	report, err := scenario.MergeParts(parts, samplesByNode)
	if err != nil {
		return err
	}
	if c.Plot != "" {
		err = os.WriteFile(string(c.Plot), []byte(plot.RenderSVG(report.Timeline)), 0o666)
	}
	return errors.Join(err, printReport(report, c.JSON), c.writeReportFile(report))
}

func decodePartResult(content []byte, result *scenario.PartResult) error {
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return fmt.Errorf("expected the output of a verify-load that completed: %w", err)
	}
	return json.NewDecoder(decompressor).Decode(result)
}

// parseCPUSamples parses lines of a Unix time and the busy milliseconds per core so far.
func parseCPUSamples(text string) (samples []scenario.CPUSample, err error) {
	for line := range strings.Lines(text) {
		var unixSeconds, busyMilliseconds float64
		if _, err := fmt.Sscan(line, &unixSeconds, &busyMilliseconds); err != nil {
			return nil, fmt.Errorf("line %d is %q, expected a Unix time and busy milliseconds", len(samples)+1, line)
		}
		samples = append(samples, scenario.CPUSample{At: time.UnixMilli(int64(unixSeconds * 1000)), BusySeconds: busyMilliseconds / 1000})
	}
	return samples, nil
}
