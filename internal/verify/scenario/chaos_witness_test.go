package scenario

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

func TestChaosReplacesOnlyStopsWhoseWitnessLosesItsDisk(t *testing.T) {
	// Each round damages log-1, and has one stop.
	for round, expectsStop := range map[string]bool{
		"kill log-0; stop log-2; kill log-1; wipe log-1":                          false,
		"pause log-2; stop log-0; kill log-1; restore_disk log-1":                 false,
		"cut ; stop log-2; kill log-1; wipe log-1":                                false,
		"stop log-0,log-1,log-2; wipe log-1":                                      false,
		"kill log-1; start log-1; kill log-0; stop log-2; kill log-1; wipe log-1": false,
		"stop log-2; kill log-0; kill log-1; wipe log-1":                          true,
		"kill log-2; start log-2; stop log-2; kill log-1; wipe log-1":             true,
		"kill log-1; kill log-0; stop log-2; wipe log-1":                          true,
		"kill log-1; wipe log-1; start log-1; kill log-0; stop log-2":             true,
		"kill log-0; stop log-2; kill log-1; copy_disk log-1":                     true,
		"kill log-0; stop log-1; wipe log-1":                                      true,
	} {
		var c chaosPlanner
		for _, name := range []string{"log-0", "log-1", "log-2"} {
			c.processes = append(c.processes, &plannedProcess{Member: localcluster.Member{Name: name, Role: pki.RoleLog}})
		}
		c.round.damagedReplica = c.processes[1]
		for text := range strings.SplitSeq(round, "; ") {
			action, names, _ := strings.Cut(text, " ")
			c.round.steps = append(c.round.steps, timedStep{Step: Step{Do: actionName{action}, On: names}})
		}
		c.replaceWitnessedStops()
		var actual []string
		for _, step := range c.round.steps {
			actual = append(actual, step.Do.name+" "+step.On)
		}
		expected := round
		if !expectsStop {
			expected = strings.Replace(round, "stop ", "kill ", 1)
		}
		if text := strings.Join(actual, "; "); text != expected {
			t.Errorf("round %q became %q, expected %q", round, text, expected)
		}
	}
}

// This seed draws a stop of log-2 while log-0 is down, and then a wipe of log-1.
func TestChaosSeedKeepsTheWipeOfAWitness(t *testing.T) {
	s, err := GenerateChaos(90732, 30*time.Second, SizeSmall, 1, 1, 3)
	if err != nil {
		t.Fatal(err)
	}
	stepCounts := map[string]int{}
	for _, step := range s.Steps {
		stepCounts[step.Do.name+" "+step.On]++
	}
	if stopCount, wipeCount := stepCounts["stop log-2"], stepCounts["wipe log-1"]; stopCount != 0 || wipeCount != 2 {
		t.Errorf("the plan has %d stops of log-2 and %d wipes of log-1, expected 0 and 2", stopCount, wipeCount)
	}
}
