package postgres

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

// The transaction at LSN 20 stands for a marker, and follows the rows of an open transaction.
func TestTakeoverReplaysAMarkerBeforeAnOpenTransaction(t *testing.T) {
	const rowCount = 100_000
	buffer, recorder := newStreamBuffer(maxBufferedBytes), &replayRecorder{stepsByMessage: map[string]string{}}
	var err error
	for _, step := range slices.Concat([]string{"S40"}, slices.Repeat([]string{"I50"}, rowCount), []string{"E", "B20", "C"}) {
		message := encodeStep(step, false)
		recorder.stepsByMessage[string(message)], err = step, errors.Join(err, buffer.addMessage(message))
	}
	err = errors.Join(err, buffer.replayMessages(t.Context(), recorder))
	markerIndex := slices.Index(recorder.steps, "B20")
	if err != nil || markerIndex < 0 {
		t.Fatalf("the marker has index %d with error %v, expected its replay", markerIndex, err)
	}
	var symptom error
	if markerIndex > rowCount {
		symptom = fmt.Errorf("%d messages are decoded before the marker, expected it to precede the open transaction's rows", markerIndex)
	}
	knownissue.ExpectFailure(t, symptom)
}
