package fleet

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// timeCompression divides every duration in the Prometheus files, so that alerts fire in seconds.
const timeCompression = 20

var durationPattern = regexp.MustCompile(`(\[|offset |for: |interval: )(\d+[smh])\b`)

// One late scrape restarts an alert's delay, so a busy machine may never complete a long one. deploy/prometheus tests the delays.
var longDelayPattern = regexp.MustCompile(`for: \d+m\b`)

func compressDurations(text string) string {
	text = longDelayPattern.ReplaceAllString(text, "for: 1m")
	return durationPattern.ReplaceAllStringFunc(text, func(match string) string {
		parts := durationPattern.FindStringSubmatch(match)
		duration, _ := time.ParseDuration(parts[2]) // The pattern admits only valid durations.
		return fmt.Sprintf("%s%dms", parts[1], duration.Milliseconds()/timeCompression)
	})
}

// prometheusServer is a Prometheus process that runs the files in deploy/prometheus.
type prometheusServer struct {
	t   *testing.T
	url string
}

// startPrometheus expects directory to hold the token and the authorities that the configuration names.
func startPrometheus(t *testing.T, directory, statusPageURL string) prometheusServer {
	// The timeout may not exceed the interval, which is its default limit.
	replacer := strings.NewReplacer("https://localhost:7441/", statusPageURL, "scrape_timeout: 5s", "")
	for _, name := range []string{"prometheus.yml", "rules.yml"} {
		writeTextFile(t, filepath.Join(directory, name), compressDurations(replacer.Replace(readTextFile(t, "../../deploy/prometheus/"+name))))
	}
	process := startChild(t, "prometheus", "--config.file", filepath.Join(directory, "prometheus.yml"),
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", "127.0.0.1:0")
	waitUntil(t, "Prometheus is ready", func() bool {
		return process.hasExited() || strings.Contains(process.stderr.String(), "ready to receive web requests")
	})
	match := regexp.MustCompile(`"Listening on".* address=(\S+)`).FindStringSubmatch(process.stderr.String())
	if process.hasExited() || match == nil {
		t.Fatalf("Prometheus is not listening:\n%s", &process.stderr)
	}
	return prometheusServer{t, "http://" + match[1]}
}

func (p prometheusServer) callAPI(path string, data any) {
	p.t.Helper()
	response, err := http.Get(p.url + "/api/v1/" + path)
	if err != nil {
		p.t.Fatal(err)
	}
	defer response.Body.Close()
	reply := struct {
		Error string
		Data  any
	}{Data: data}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || reply.Error != "" {
		p.t.Fatalf("%s: %v %s", path, err, reply.Error)
	}
}

// countResults returns the number of series that query yields, those with NaN excluded.
func (p prometheusServer) countResults(query string) (count int) {
	p.t.Helper()
	var data struct{ Result []struct{ Value [2]any } }
	p.callAPI("query?query="+url.QueryEscape(query), &data)
	for _, series := range data.Result {
		if series.Value[1] != "NaN" {
			count++
		}
	}
	return count
}

func (p prometheusServer) waitForResult(query string) {
	p.t.Helper()
	waitUntil(p.t, query+" has a result", func() bool { return p.countResults(query) > 0 })
}

// expectAlerts checks that alerts are absent before causeFault, fire after it, and
// resolve after repair. An alert is its name, which label matchers may follow.
func (p prometheusServer) expectAlerts(causeFault, repair func() error, alerts ...string) {
	p.t.Helper()
	waitForAll := func(format string) {
		p.t.Helper()
		for _, alert := range alerts {
			name, matchers, _ := strings.Cut(alert, " ")
			p.waitForResult(fmt.Sprintf(format, name, matchers))
		}
	}
	waitForAll("absent(ALERTS{alertname=%q, %s})")
	if err := causeFault(); err != nil {
		p.t.Fatal(err)
	}
	waitForAll(`ALERTS{alertstate="firing", alertname=%q, %s}`)
	if repair != nil {
		if err := repair(); err != nil {
			p.t.Fatal(err)
		}
		waitForAll("absent(ALERTS{alertname=%q, %s})")
	}
}
