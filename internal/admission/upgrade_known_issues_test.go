package admission

import (
	"errors"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
)

func TestScanProceedsWithOnlyServersOfVersion1(t *testing.T) {
	f := startProductionFleet(t, 1, 600)
	for _, process := range f.processes {
		process.IsVersion1 = true
	}
	f.startOrigin()
	f.startScan(0, time.Minute)
	var symptom error
	if f.world.Run(5 * time.Second); f.scannedRowCount == 0 {
		symptom = errors.New("the scan read no row in 5 s")
	}
	knownissue.ExpectFailure(t, symptom)
}
