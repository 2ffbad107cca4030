package logging

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestRateLimitAppliesToEachCallSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := New(&output, Options{}, prometheus.NewRegistry())
		// Like net/http, this logger puts varying text in the message.
		httpLogger := slog.NewLogLogger(logger.With("process", "a").Handler(), slog.LevelWarn)
		for index := range 1001 {
			if index == 1000 {
				logger.Error("another call site")
				time.Sleep(rateWindow)
			}
			httpLogger.Printf("handshake %d failed", index)
		}
		lines := strings.Split(strings.TrimSpace(output.String()), "\n")
		expectedSuffix := fmt.Sprintf(`msg="handshake 1000 failed" process=a suppressed=%d`, 1000-maxRecordsPerWindow)
		if len(lines) != maxRecordsPerWindow+2 || !strings.HasSuffix(lines[len(lines)-1], expectedSuffix) {
			t.Fatalf("expected %d lines that end with %s:\n%s", maxRecordsPerWindow+2, expectedSuffix, &output)
		}
		if count := testutil.ToFloat64(logger.Handler().(limitedHandler).recordCounts.WithLabelValues("WARN")); count != 1001 {
			t.Fatalf("counted %v warnings, expected 1001", count)
		}
	})
}

func TestOutsideTextCannotForgeARecord(t *testing.T) {
	const text = "a\nlevel=ERROR msg=\"forged\"\r\x1b[2J"
	for _, format := range []string{"text", "json"} {
		var output strings.Builder
		logger := New(&output, Options{LogFormat: format, LogLevel: slog.LevelWarn}, nil)
		logger.Info("below the level")
		logger.Warn(text, "name", text)
		line := strings.TrimSuffix(output.String(), "\n")
		if line == "" || strings.ContainsAny(line, "\n\r\x1b") {
			t.Errorf("%s output is %q, expected one line without control characters", format, line)
		}
		var record struct{ Name string }
		if format == "json" && (json.Unmarshal([]byte(line), &record) != nil || record.Name != text) {
			t.Errorf("JSON output is %s, expected the name %q", line, text)
		}
	}
}
