package postgres

import (
	"os"
	"testing"

	"example.com/lodestar/internal/verify/testsize"
)

// A test with a fleet waits for most of its time. One whose subtests start the fleets must call t.Parallel itself, or it runs alone.
// Three tests per core saturate the cores, and the origin then misses its deadlines.
func TestMain(m *testing.M) {
	raiseStatementTimeouts()
	testsPerCore := 2
	if testsize.IsRaceEnabled {
		testsPerCore = 1
	}
	os.Exit(testsize.RunWaitingTests(m, testsPerCore, 32))
}
