package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestReporterPacesLinesAndEstimatesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		reporter := NewReporter(&output)
		for doneCount := range int64(25) {
			reporter.ReportCount("Exporting", 100*doneCount, 5000, "partitions")
			time.Sleep(100 * time.Millisecond)
		}
		const expected = "Exporting: 1,000 of 5,000 partitions (20%), about 4s left\nExporting: 2,000 of 5,000 partitions (40%), about 3s left\n"
		if output.String() != expected {
			t.Fatalf("output = %q, expected %q", &output, expected)
		}
	})
}
