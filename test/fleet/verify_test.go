package fleet

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/verify/scenario"
	"example.com/lodestar/internal/verify/scoring"
	"example.com/lodestar/internal/verify/testsize"
)

// mainScenario restarts a region empty under load. It also runs with -short.
const mainScenario = "region-wipe"

// TestScenarios checks the promises and progress of every built-in scenario. The
// small size has no speed target.
func TestScenarios(t *testing.T) {
	t.Parallel()
	for _, name := range scenario.ListNames() {
		t.Run(name, func(t *testing.T) {
			if name != mainScenario {
				testsize.SkipIfShort(t)
			}
			acquireShortFleetSlot(t)
			loaded, err := scenario.Load(name, scenario.SizeSmall)
			if err != nil {
				t.Fatal(err)
			}
			var progress outputBuffer
			report, err := scenario.Run(t.Context(), loaded, scenario.RunOptions{Executable: executable, Progress: &progress})
			switch {
			case errors.Is(err, errors.ErrUnsupported):
				t.Skip(err)
			case err != nil:
				t.Fatalf("%v\n%s", err, &progress)
			case !report.IsPassed:
				t.Fatalf("\n%s%v", &progress, report)
			}
		})
	}
}

func TestVerifyFailsAFleetThatAnswersNothing(t *testing.T) {
	acquireFleetSlot(t)
	path := filepath.Join(t.TempDir(), "outage.toml")
	content := `
steps = [{ do = "kill", on = "cache" }, { small_after = "2s" }]
recovery_timeout = "5s"
load.resp_rate = 0
load.write_rate = 0
`
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	verify := startLodestar(t, "verify", "--scenario", path, "--size", "small", "--json", "--items", "1000")
	verify.expectExit("missed a target")
	var report scoring.Report
	if err := json.Unmarshal([]byte(verify.stdout.String()), &report); err != nil {
		t.Fatal(err)
	}
	progressCheck := report.Windows[0].Targets[0]
	hasViolation := slices.ContainsFunc(report.Promises, func(promise scoring.PromiseResult) bool { return !promise.Holds })
	if report.IsPassed || hasViolation || progressCheck.IsMet || progressCheck.Value == nil || report.FinalChecks[0].IsMet {
		t.Fatalf("expected no violation and missed checks of progress and recovery:\n%v", &report)
	}
}

func TestHistoryIsJudgedAfterAFailedStep(t *testing.T) {
	acquireFleetSlot(t)
	path := filepath.Join(t.TempDir(), "no-copy.toml")
	content := `steps = [{ do = "write", on = "r0", key = "price:{1}" }, { do = "kill", on = "r1" }, { do = "restore_disk", on = "r1" }]`
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	verify := startLodestar(t, "verify", "--scenario", path, "--size", "small", "--json", "--items", "1000")
	verify.expectExit("missed a target")
	var report scoring.Report
	if err := json.Unmarshal([]byte(verify.stdout.String()), &report); err != nil {
		t.Fatal(err)
	}
	isJudged := slices.ContainsFunc(report.Promises, func(promise scoring.PromiseResult) bool { return promise.CheckedCount > 0 })
	if report.IsPassed || !isJudged || !strings.Contains(report.FinalChecks[0].Measured, "step 3 (restore_disk r1)") {
		t.Fatalf("expected a failure of step 3 and verdicts on the promises:\n%v", &report)
	}
}

func TestDemoCleansUpWhenInterrupted(t *testing.T) {
	acquireFleetSlot(t)
	// GOMAXPROCS selects the smallest demo.
	demo := startChild(t, "env", "GOMAXPROCS=2", executable, "demo")
	demo.waitForOutput("r1 fresh")
	demo.stopWithSignal(syscall.SIGINT, "interrupted")
	if entries, err := os.ReadDir(demo.temporaryDirectory); err != nil || len(entries) > 0 {
		t.Fatalf("TMPDIR holds %v, %v; expected nothing", entries, err)
	}
}

func TestVerifyRejectsBadInput(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	startLodestar(t, "verify").expectExit("--scenario")
	startLodestar(t, "verify", "--scenario", "no-such-scenario").expectExit("is not built in")
	startLodestar(t, "verify", "--scenario", "baseline", "--size", "medium").expectExit("--size")
	startLodestar(t, "verify", "--scenario", "baseline", "--partitions", "3").expectExit("--partitions is 3")
	startLodestar(t, "verify", "--scenario", "baseline", "--load-scale", "0").expectExit("load scale is 0")
}
