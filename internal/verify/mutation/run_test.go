package mutation

import (
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/overlay/selection"
)

var (
	isEnabled    = flag.Bool("mutate", false, "build and test every mutant")
	runsAllTests = flag.Bool("all-tests", false, "run all the tests of each mutant's package, and log those that fail")
)

var (
	failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	assertionPattern  = regexp.MustCompile(`(?m)(\w+_test\.go:\d+|^panic): .*`)
	errSurvived       = errors.New("the mutant survived")
)

const (
	// testTimeout bounds the run of one mutant, and packageTimeout that of all the catching tests of a package.
	testTimeout    = 5 * time.Minute
	packageTimeout = 20 * time.Minute
)

// getSubtestSlots bounds the subtests of all tests that run at once, by the flag -parallel.
var getSubtestSlots = sync.OnceValue(func() chan struct{} {
	return make(chan struct{}, flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int))
})

// startSubtest starts parallel subtests in the order of its calls, which t.Parallel does not.
func startSubtest(t *testing.T, subtests *sync.WaitGroup, name string, test func(*testing.T)) {
	getSubtestSlots() <- struct{}{}
	subtests.Go(func() {
		defer func() { <-getSubtestSlots() }()
		t.Run(name, test)
	})
}

// loadMutantsLongestFirst starts with the mutants whose tests need PostgreSQL, because some fail only after a 2-minute timeout.
func loadMutantsLongestFirst(t *testing.T) []*mutant {
	var longMutants, otherMutants []*mutant
	for _, m := range loadMutants(t) {
		if strings.HasPrefix(m.packageDirectory, "connector/postgres") {
			longMutants = append(longMutants, m)
		} else {
			otherMutants = append(otherMutants, m)
		}
	}
	return slices.Concat(longMutants, otherMutants)
}

func TestEveryMutantIsCaught(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -mutate")
	}
	t.Parallel()
	combineMutants(t)
	var subtests sync.WaitGroup
	defer subtests.Wait()
	for _, m := range loadMutantsLongestFirst(t) {
		startSubtest(t, &subtests, m.name, func(t *testing.T) {
			arguments := []string{"-test.failfast", "-test.run=^" + m.testName + "$"}
			if *runsAllTests {
				arguments = nil
			}
			output, _ := runTests(t, buildMutant(t, m), m.packageDirectory, m.name, testTimeout, arguments...)
			failedTests, err := findFailedTests(output)
			if err != nil {
				t.Fatalf("%v\n%s", err, output[max(0, len(output)-3000):])
			}
			assertions := append([]string{""}, assertionPattern.FindAllString(output, -1)...)
			t.Logf("caught by %s %.200s", strings.Join(failedTests, " "), assertions[len(assertions)-1])
		})
	}
}

// A test that fails without a mutant would catch every mutant. This runs the combined builds, in which functions inline differently.
func TestCatchingTestsPassWithoutMutants(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -mutate")
	}
	t.Parallel()
	var directories []string
	testNames := map[string][]string{}
	for _, m := range loadMutantsLongestFirst(t) {
		if testNames[m.packageDirectory] == nil {
			directories = append(directories, m.packageDirectory)
		}
		testNames[m.packageDirectory] = append(testNames[m.packageDirectory], m.testName)
	}
	combineMutants(t)
	var subtests sync.WaitGroup
	defer subtests.Wait()
	for _, directory := range directories {
		startSubtest(t, &subtests, directory, func(t *testing.T) {
			filter := "-test.run=^(" + strings.Join(testNames[directory], "|") + ")$"
			if output, err := runTests(t, buildCombined(t, directory), directory, "", packageTimeout, filter); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		})
	}
}

// runTests runs the test executable of a package. mutantName selects a mutant of a combined build, or none if it is empty.
func runTests(t *testing.T, executablePath, packageDirectory, mutantName string, timeout time.Duration, arguments ...string) (string, error) {
	run := exec.CommandContext(t.Context(), executablePath, append(arguments, "-test.timeout="+timeout.String())...)
	run.Dir = filepath.Join(internalDirectory, packageDirectory)
	run.Env = append(run.Environ(), selection.Variable+"="+mutantName)
	output, err := run.CombinedOutput()
	return string(output), err
}

// findFailedTests returns the tests that failed an assertion. A timeout or a
// runtime error says nothing about the rule, so it is an error.
func findFailedTests(output string) ([]string, error) {
	for _, crash := range []string{"panic: test timed out", "panic: runtime error", "fatal error: "} {
		if strings.Contains(output, crash) {
			return nil, fmt.Errorf("the tests ended with %q, expected a failed assertion", crash)
		}
	}
	var names []string
	for _, match := range failedTestPattern.FindAllStringSubmatch(output, -1) {
		names = append(names, match[1])
	}
	if names == nil {
		return nil, errSurvived
	}
	return names, nil
}

func TestOnlyFailedAssertionCatchesMutant(t *testing.T) {
	for output, isCaught := range map[string]bool{
		"--- FAIL: TestRule (0.01s)\nFAIL\n":                                  true,
		"--- FAIL: TestRule (0.01s)\npanic: I6: no permit is ready\n":         true,
		"--- FAIL: TestRule (0.01s)\npanic: runtime error: nil dereference\n": false,
		"panic: test timed out after 5m0s\n":                                  false,
		"testing: warning: no tests to run\nPASS\n":                           false,
		"": false,
	} {
		if _, err := findFailedTests(output); (err == nil) != isCaught {
			t.Errorf("findFailedTests(%q) error = %v, expected isCaught = %v", output, err, isCaught)
		}
	}
}
