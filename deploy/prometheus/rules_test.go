package prometheus_test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"example.com/lodestar/internal/verify/testsize"
)

func findNames(t *testing.T, path, pattern string) (names []string) {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(content, -1) {
		names = append(names, string(match[1]))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestEveryAlertHasARunbookEntryAndATest(t *testing.T) {
	alerts := findNames(t, "rules.yml", `- alert: (\w+)`)
	for path, pattern := range map[string]string{"../../docs/operate/runbook.md": `### (Lodestar\w+)`, "rules_test.yml": `- alertname: (\w+)`} {
		if names := findNames(t, path, pattern); len(names) == 0 || !slices.Equal(names, alerts) {
			t.Errorf("%s covers %v, expected %v", path, names, alerts)
		}
	}
}

func TestRulesWithPromtool(t *testing.T) {
	testsize.SkipIfShort(t)
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on PATH")
	}
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "rules_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
