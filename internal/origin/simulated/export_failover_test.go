package simulated

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/origin"
)

// expectInterruptedExport runs interrupt while the export is between two turns, after turnCount of them.
func (h *harness) expectInterruptedExport(turnCount int, interrupt func()) {
	h.t.Helper()
	ctx, cancel := context.WithCancel(h.t.Context())
	defer cancel()
	h.afterDo = func() {
		if turnCount--; turnCount == 0 {
			interrupt()
			time.AfterFunc(time.Minute, cancel) // It only ends an export that hangs.
		}
	}
	mux, recorder := http.NewServeMux(), httptest.NewRecorder()
	h.origin.RegisterRoutes(mux)
	mux.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/export", strings.NewReader(`{"directory":"/export","partitions":1}`)))
	if recorder.Code != http.StatusServiceUnavailable || !strings.Contains(recorder.Body.String(), origin.ErrStandby.Error()) {
		h.t.Fatalf("reply is %d %q, expected 503 and %q", recorder.Code, recorder.Body, origin.ErrStandby)
	}
}

// The export's view has a write that the log never commits, and the successor gives its index to another.
func TestExportFailsIfItsReplicaWasAStandbyMeanwhile(t *testing.T) {
	replicas := startReplicas(t, 64)
	first := replicas[0]
	writer := first.startClient()
	first.cutFromLog()
	writer.sendWrite("price:{1}", []byte("lost"))
	first.world.Run(100 * time.Millisecond)
	first.expectInterruptedExport(3, func() {
		replicas[1].waitUntilActive(time.Second)
		replicas[1].startClient().writeKey("price:{2}", []byte("kept"))
		first.healNetwork()
		first.world.Run(5 * time.Second)
		first.waitUntilActive(15 * time.Second)
	})
}

func TestExportThatWaitsForPermitsFailsAtAHandover(t *testing.T) {
	replicas := startReplicas(t, 64)
	replicas[0].expectInterruptedExport(4, func() {
		replicas[0].process.Do(func() { replicas[0].origin.Promote("origin-1", func(error) {}) })
		replicas[1].waitUntilActive(time.Second)
	})
}
