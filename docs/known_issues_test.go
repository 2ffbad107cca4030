package docs_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const knownIssuesPath = "docs/reference/known-issues.md"

var (
	testFunctionPattern = regexp.MustCompile(`(?ms)^func (Test\w+)\(.*?^}`)
	// expectedFailurePattern also matches a package's own wrapper, whose name starts with expectKnown.
	expectedFailurePattern = regexp.MustCompile(`\b(knownissue\.Expect|expectKnown)\w*\(`)
	listedTestPattern      = regexp.MustCompile("`(Test\\w+)`")
)

func (r repository) listExpectedFailures() []string {
	var names []string
	for filePath, content := range r {
		if !strings.HasSuffix(filePath, "_test.go") || !expectedFailurePattern.MatchString(content) {
			continue
		}
		for _, match := range testFunctionPattern.FindAllStringSubmatch(content, -1) {
			if expectedFailurePattern.MatchString(match[0]) {
				names = append(names, match[1])
			}
		}
	}
	return names
}

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	files := readRepository(t, os.DirFS(".."))
	markedNames := files.listExpectedFailures()
	var listedNames []string
	for _, entry := range strings.Split(files[knownIssuesPath], "\n### ")[1:] {
		title, _, _ := strings.Cut(entry, "\n")
		_, tests, hasTests := strings.Cut(entry, "\n- **Test:** ")
		if !hasTests {
			t.Errorf("%q has no line \"- **Test:** \", expected one with its tests' names in backquotes, or with the reason for none", title)
		}
		for _, match := range listedTestPattern.FindAllStringSubmatch(tests, -1) {
			listedNames = append(listedNames, match[1])
			if !slices.Contains(markedNames, match[1]) {
				t.Errorf("%q names %s, which is not marked as an expected failure", title, match[1])
			}
		}
	}
	for _, name := range markedNames {
		if !slices.Contains(listedNames, name) {
			t.Errorf("%s is marked as an expected failure, expected an entry that names it in %s", name, knownIssuesPath)
		}
	}
}
