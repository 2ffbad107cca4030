// Package knownissue marks tests of known issues as expected to fail.
//
// Such a test reports set-up errors and unrelated failures through testing.TB as usual, and passes only the
// issue's own symptom to this package. A fix replaces the call with a check that the symptom is nil.
package knownissue

import "testing"

// ExpectFailure logs symptom, the error by which a deterministic known issue shows. It fails t if symptom is nil.
func ExpectFailure(t testing.TB, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Errorf("symptom = nil, expected a failure: remove the ExpectFailure call and its entry in README.md or docs/reference/known-issues.md")
		return
	}
	ExpectIntermittentFailure(t, symptom)
}

// ExpectIntermittentFailure is ExpectFailure for an issue that depends on timing, so symptom may be nil.
func ExpectIntermittentFailure(t testing.TB, symptom error) {
	t.Helper()
	t.Logf("expected failure: symptom = %v", symptom)
}
