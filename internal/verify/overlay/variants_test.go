package overlay

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestar/internal/verify/overlay/selection"
)

func TestCombinedBuildRunsOnlyTheSelectedVariant(t *testing.T) {
	path, err := filepath.Abs("testdata/sample/sample.go")
	requireNoError(t, err)
	original, err := os.ReadFile(path)
	requireNoError(t, err)
	// An empty output means that the variant needs a build of its own.
	cases := map[string]struct{ pattern, replacement, expectedOutput string }{
		"method":      {"c.count += step", "c.count -= step", "-2 a 6"},
		"generic":     {"return values[0]", "return values[1]", "2 b 6"},
		"no receiver": {"total = 3 * factor", "total = 4 * factor", "2 a 8"},
		"constant":    {"factor = 2", "factor = 5", ""},
		"signature":   {"step int", "step int8", ""},
		"recover":     {"c.count += step", "_ = recover()", ""},
	}
	variants := map[string]map[string]string{}
	for name, c := range cases {
		variants[name] = map[string]string{path: strings.Replace(string(original), c.pattern, c.replacement, 1)}
	}
	sources, isCombined, err := CombineVariants(variants)
	requireNoError(t, err)
	executablePath := BuildTests(t, filepath.Dir(path), sources)
	expectOutput := func(name, expected string) {
		run := exec.CommandContext(t.Context(), executablePath)
		run.Env = append(run.Environ(), selection.Variable+"="+name)
		if output, err := run.Output(); err != nil || !strings.HasPrefix(string(output), expected+"\n") {
			t.Errorf("variant %q printed %q with error %v, expected %q", name, output, err, expected)
		}
	}
	expectOutput("", "2 a 6")
	for name, c := range cases {
		if isCombined[name] != (c.expectedOutput != "") {
			t.Errorf("isCombined[%q] = %v, expected the opposite", name, isCombined[name])
		} else if isCombined[name] {
			expectOutput(name, c.expectedOutput)
		}
	}
}
