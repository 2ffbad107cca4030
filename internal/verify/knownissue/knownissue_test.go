package knownissue

import (
	"errors"
	"testing"
)

// failureRecorder records a failure instead of reporting it to the embedded test.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyAMissingDeterministicSymptomFails(t *testing.T) {
	symptom := errors.New("version = 7, expected 8")
	tests := []struct {
		name           string
		expect         func(testing.TB, error)
		symptom        error
		expectedFailed bool
	}{
		{"deterministic with symptom", ExpectFailure, symptom, false},
		{"deterministic without symptom", ExpectFailure, nil, true},
		{"intermittent with symptom", ExpectIntermittentFailure, symptom, false},
		{"intermittent without symptom", ExpectIntermittentFailure, nil, false},
	}
	for _, test := range tests {
		recorder := &failureRecorder{TB: t}
		test.expect(recorder, test.symptom)
		if recorder.hasFailed != test.expectedFailed {
			t.Errorf("%s: hasFailed = %t, expected %t", test.name, recorder.hasFailed, test.expectedFailed)
		}
	}
}
