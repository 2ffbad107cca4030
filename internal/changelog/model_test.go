package changelog

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/verify/testsize"
)

var (
	extraModelEntries = flag.Int("extra-model-entries", 0, "entries to add to the bound of each search of TestModelHasNoViolation")
	modelTermBound    = flag.Int("model-terms", 2, "last term of each search of TestModelHasNoViolation: 2 or 3")
)

// modelConstants holds preprocessor definitions of testdata/model. A set of ranks is a bit mask, and rank 3 is the spare.
type modelConstants map[string]int

var defaultModelConstants = modelConstants{
	"REGULAR_COUNT": 3, "HAS_SPARE": 1,
	// The search starts in term 1, and ends at these bounds.
	"FIRST_LEADER": 0, "FIRST_VOTERS": 0b0111, "MAX_INDEX": 2, "MAX_TERM": 2,
	// A search for safety has one rollback of any of ROLLBACK_RANKS, and MAX_RESTART_COUNT restarts on intact disks.
	// A search for recovery ends each history with each failure of select_failure, which includes a death if SURVIVES_DEATH.
	"CHECKS_SAFETY": 1, "ROLLBACK_RANKS": 0b11111, "MAX_RESTART_COUNT": 0, "SURVIVES_DEATH": 1,
	// These replicas are dead, or have a stalled disk, throughout.
	"DOWN_RANKS": 0, "STALLED_RANKS": 0,
	// HAS_WITNESS allows one witnessed stop. With HAS_MOVED, replicas restart at other addresses.
	"HAS_WITNESS": 0, "HAS_MOVED": 0,

	// The rules, which TestModelNeedsEachRule removes.
	"COMMITS_BARRIER": 1, "CHECKS_VOTE_NONCE": 1, "PROBES_LEARNERS": 1, "SKIPS_SPARE": 1, "COUNTS_PREVIOUS_VOTERS": 1, "OMITS_LEARNERS": 1,
	"SHARES_COMMITS": 1, "GIVES_STOP_ONCE": 1, "THIRD_VOTER_ENDS_STOP": 1, "TRUSTS_DIRECTORY_LOCK": 1,
}

// Where followers are interchangeable, ROLLBACK_RANKS has only one of them.
var modelSearches = map[string]struct {
	constants modelConstants
	// neededRules each have a violation in this search if they are removed.
	neededRules []string
}{
	"safety of five replicas": {
		modelConstants{"REGULAR_COUNT": 5, "HAS_SPARE": 0, "FIRST_VOTERS": 0b11111, "MAX_INDEX": 1, "ROLLBACK_RANKS": 0b00011},
		[]string{"COMMITS_BARRIER"},
	},
	"safety with a witness": {
		modelConstants{"HAS_SPARE": 0, "HAS_WITNESS": 1, "ROLLBACK_RANKS": 0b011, "MAX_RESTART_COUNT": 1},
		[]string{"GIVES_STOP_ONCE", "THIRD_VOTER_ENDS_STOP"},
	},
	"safety as the spare takes a vote":   {modelConstants{"ROLLBACK_RANKS": 0b1011}, nil},
	"safety as a replica regains a vote": {modelConstants{"FIRST_VOTERS": 0b1011, "ROLLBACK_RANKS": 0b0111}, []string{"COUNTS_PREVIOUS_VOTERS", "CHECKS_VOTE_NONCE"}},
	"safety as the spare returns a vote": {modelConstants{"FIRST_VOTERS": 0b1111, "ROLLBACK_RANKS": 0b0010}, nil},

	"recovery with a spare":                {modelConstants{"CHECKS_SAFETY": 0, "MAX_INDEX": 3}, []string{"SKIPS_SPARE", "SHARES_COMMITS"}},
	"recovery as a replica regains a vote": {modelConstants{"CHECKS_SAFETY": 0, "MAX_INDEX": 3, "FIRST_VOTERS": 0b1011}, nil},
	"recovery beside a stalled spare": {
		modelConstants{"CHECKS_SAFETY": 0, "STALLED_RANKS": 0b1000},
		[]string{"PROBES_LEARNERS"},
	},
	"recovery of two voters": {
		modelConstants{"CHECKS_SAFETY": 0, "MAX_INDEX": 3, "FIRST_VOTERS": 0b0011, "DOWN_RANKS": 0b0100, "SURVIVES_DEATH": 0, "HAS_WITNESS": 1},
		[]string{"OMITS_LEARNERS"},
	},
	"recovery at other addresses": {
		modelConstants{"CHECKS_SAFETY": 0, "HAS_SPARE": 0, "HAS_WITNESS": 1, "HAS_MOVED": 1},
		[]string{"TRUSTS_DIRECTORY_LOCK"},
	},
}

func TestModelHasNoViolation(t *testing.T) {
	skipUnlessModelRuns(t)
	t.Parallel()
	for name, search := range modelSearches {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			constants := mergeConstants(search.constants)
			constants["MAX_INDEX"] += *extraModelEntries
			constants["MAX_TERM"] = *modelTermBound
			if trail := searchModel(t, constants); trail != "" {
				t.Fatalf("the model has a violation, expected none:\n%s", trail)
			}
		})
	}
}

func TestModelNeedsEachRule(t *testing.T) {
	skipUnlessModelRuns(t)
	t.Parallel()
	for _, search := range modelSearches {
		for _, rule := range search.neededRules {
			t.Run(rule, func(t *testing.T) {
				t.Parallel()
				constants := mergeConstants(search.constants)
				constants[rule] = 0
				if searchModel(t, constants) == "" {
					t.Fatalf("the model has no violation with %s = 0, expected one", rule)
				}
			})
		}
	}
}

func skipUnlessModelRuns(t *testing.T) {
	t.Helper()
	testsize.SkipIfShort(t)
	if testsize.IsRaceEnabled {
		t.Skip("the model has no Go code for the race detector")
	}
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not on PATH", program)
		}
	}
}

func mergeConstants(overrides modelConstants) modelConstants {
	constants := maps.Clone(defaultModelConstants)
	maps.Copy(constants, overrides)
	return constants
}

var storedStatesPattern = regexp.MustCompile(`\d+ states, stored`)

// searchModel returns the steps to a failed assertion, or "" after a complete search without one.
func searchModel(t *testing.T, constants modelConstants) (trail string) {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS("testdata/model")))
	runProgram := func(program string, arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), program, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		return string(output), err
	}
	requireSuccess := func(output string, err error) string {
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return output
	}
	var definitions []string
	for name, value := range constants {
		definitions = append(definitions, fmt.Sprintf("-D%s=%d", name, value))
	}
	requireSuccess(runProgram("spin", slices.Concat(definitions, []string{"-a", "log.pml"})...))
	requireSuccess(runProgram("gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DNOFAIR", "-o", "pan", "pan.c"))
	output := requireSuccess(runProgram("./pan", "-E", "-n", "-w23")) // -E allows a state without a further step.
	t.Log(storedStatesPattern.FindString(output))
	if strings.Contains(output, "assertion violated") && !strings.Contains(output, "invalid array index") {
		replay, _ := runProgram("spin", slices.Concat(definitions, []string{"-t", "log.pml"})...)
		return replay + output
	}
	if !strings.Contains(output, "errors: 0") || strings.Contains(output, "too small") || strings.Contains(output, "not completed") {
		t.Fatalf("the search is incomplete:\n%s", output)
	}
	return ""
}
