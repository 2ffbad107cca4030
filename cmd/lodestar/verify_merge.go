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

	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/verify/hostsample"
	"example.com/lodestar/internal/verify/scenario"
)

type verifyMergeCommand struct {
	Files   []string   `arg:"" type:"existingfile" help:"The result of each generator, and HOST.samples.log of each host."`
	JSON    bool       `name:"json" help:"Print the report as JSON."`
	Plot    reportPath `placeholder:"FILE" help:"Also write the plots alone, as SVG."`
	Restart reportPath `placeholder:"FILE" help:"Also write where the time of the nodes' restart went, as Markdown."`

	reportFlags `embed:""`
}

func (c *verifyMergeCommand) Run() error {
	var parts []*scenario.PartResult
	samplesByHost := map[string][]hostsample.Sample{}
	for _, path := range c.Files {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if host, hasSamples := strings.CutSuffix(filepath.Base(path), ".samples.log"); hasSamples {
			samplesByHost[host], err = hostsample.ReadSamples(bytes.NewReader(content))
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
			samplesByNode[node.Name] = convertCPUSamples(samplesByHost[host])
		}
	}
	report, err := scenario.MergeParts(parts, samplesByNode)
	if err != nil {
		return err
	}
	if c.Plot != "" {
		err = os.WriteFile(string(c.Plot), []byte(plot.RenderSVG(report.Timeline)), 0o666)
	}
	if c.Restart != "" {
		err = errors.Join(err, c.writeRestartTables(parts[0], samplesByHost))
	}
	return errors.Join(err, printReport(report, c.JSON), c.writeReportFile(report))
}

func (c *verifyMergeCommand) writeRestartTables(part *scenario.PartResult, samplesByHost map[string][]hostsample.Sample) error {
	end, err := part.GetEnd()
	if err != nil {
		return err
	}
	restart := hostsample.FindRestart(samplesByHost, part.Start, end)
	if restart == nil {
		return fmt.Errorf("--restart is set, but the samples of %d hosts show no restart of a cache node", len(samplesByHost))
	}
	return os.WriteFile(string(c.Restart), []byte(restart.FormatTables()), 0o666)
}

func decodePartResult(content []byte, result *scenario.PartResult) error {
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return fmt.Errorf("expected the output of a verify-load that completed: %w", err)
	}
	return json.NewDecoder(decompressor).Decode(result)
}

func convertCPUSamples(samples []hostsample.Sample) (converted []scenario.CPUSample) {
	for _, sample := range samples {
		converted = append(converted, scenario.CPUSample{At: sample.At, BusySeconds: sample.UserSeconds + sample.KernelSeconds})
	}
	return converted
}
