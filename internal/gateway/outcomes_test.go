package gateway

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

func TestHistogramsHoldTheTimeFromArrival(t *testing.T) {
	f := startFixture(t)
	f.read()
	f.backend.Pause()
	f.startSet(nil, "other")
	f.world.Run(30 * time.Millisecond)
	f.backend.Resume()
	f.answerOperation(makeAnswer(startHead, 0))
	f.world.Run(time.Second)
	for name, histogram := range map[string]prometheus.Histogram{"read": f.gateway.outcomes.readWait, "write": f.gateway.outcomes.writeDuration} {
		var metric dto.Metric
		if err := histogram.Write(&metric); err != nil || metric.Histogram.GetSampleSum() < 0.03 || metric.Histogram.GetSampleSum() > 0.04 {
			t.Errorf("%s histogram = %v (%v), expected one sample of 30 to 40 ms", name, metric.Histogram, err)
		}
	}
}
