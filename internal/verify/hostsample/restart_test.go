package hostsample

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

var testStart = time.Unix(1_800_000_000, 0)

// buildSamples returns 60 s of a one-core machine whose node of 1M entries restarts after 10 s, and is warm warmSeconds later.
func buildSamples(name string, warmSeconds int) (samples []Sample) {
	for second := range 60 {
		process := Process{Role: "cache", Region: "r1", StartedAt: float64(testStart.Unix() - 100), IsReady: true, EntryCount: 1e6, WarmCount: 8}
		if elapsed := second - 10; elapsed > 0 {
			process.StartedAt, process.CPUSeconds = float64(testStart.Unix()+10), 0.25*float64(elapsed)
			if elapsed < warmSeconds {
				process.EntryCount, process.WarmingCount, process.WarmCount = 1e6*float64(elapsed)/float64(warmSeconds), 8, 0
			}
		}
		total := float64(second)
		samples = append(samples, Sample{
			At: testStart.Add(time.Duration(second) * time.Second), CoreCount: 1, Processes: map[string]Process{name: process},
			UserSeconds: 0.25 * total, KernelSeconds: 0.125 * total, StolenSeconds: 0.125 * total, IdleSeconds: 0.5 * total,
		})
	}
	return samples
}

func TestTablesShowThePhasesAndTheLastNodes(t *testing.T) {
	samplesByHost := map[string][]Sample{"slow": buildSamples("slow", 70)}
	for index := range 9 {
		name := fmt.Sprint("node-", index)
		samplesByHost[name] = buildSamples(name, 12+2*index)
	}
	tables := FindRestart(samplesByHost, testStart, testStart.Add(time.Minute)).FormatTables()
	for _, expected := range []string{
		"| Half copied | 6 | 10 | 14 | 35 |", "| Warm | 12 | 20 | 28 | never |",
		"| Mean of 10, restarted cache of r1 | 25.0 | 12.5 | 0.0 | 12.5 | 50.0 |", "| slow, warm after never s |",
	} {
		if !strings.Contains(tables, expected) {
			t.Errorf("the tables lack %q:\n%s", expected, tables)
		}
	}
	if restart := FindRestart(samplesByHost, testStart, testStart.Add(9*time.Second)); restart != nil {
		t.Errorf("FindRestart before the restart = %+v, expected nil", restart)
	}
}

func TestSamplesOmitAProcessThatDoesNotAnswer(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, "# TYPE lodestar_partitions gauge\nlodestar_partitions{state=\"warm\"} 3\nlodestar_partitions{state=\"warming\"} 5\n")
	}))
	defer server.Close()
	failing := httptest.NewServer(http.NotFoundHandler())
	defer failing.Close()
	process, err := scrapeTarget(context.Background(), server.Client(), Target{Addr: server.Listener.Addr().String()})
	if err != nil || process.WarmCount != 3 || process.WarmingCount != 5 {
		t.Errorf("process = %+v, %v, expected 3 warm and 5 warming partitions", process, err)
	}
	if processes := scrapeTargets(context.Background(), server.Client(), []Target{{Addr: failing.Listener.Addr().String()}}); len(processes) > 0 {
		t.Errorf("processes = %+v, expected none", processes)
	}
}

func TestIncompleteLastSampleIsIgnored(t *testing.T) {
	if samples, err := ReadSamples(bytes.NewBufferString("{\"CoreCount\":1}\n{\"CoreCo")); len(samples) != 1 || err != nil {
		t.Errorf("ReadSamples = %+v, %v, expected one sample", samples, err)
	}
	if _, err := ReadSamples(bytes.NewBufferString("lodestar: error")); err == nil {
		t.Error("ReadSamples of text = nil, expected an error")
	}
}
