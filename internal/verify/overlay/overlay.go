// Package overlay builds tests from edited copies of source files.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// BuildTests compiles the tests of the package in directory, with sources in place
// of the files at their absolute paths, and returns the path of the executable.
func BuildTests(t *testing.T, directory string, sources map[string]string) string {
	t.Helper()
	return BuildTestsInto(t, t.TempDir(), directory, sources)
}

// BuildTestsInto is BuildTests for an executable that outlives t, in the existing outputDirectory.
func BuildTestsInto(t *testing.T, outputDirectory, directory string, sources map[string]string) string {
	t.Helper()
	replacements := map[string]string{}
	for path, source := range sources {
		copyPath := filepath.Join(outputDirectory, fmt.Sprintf("%d.go", len(replacements)))
		requireNoError(t, os.WriteFile(copyPath, []byte(source), 0o600))
		replacements[path] = copyPath
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireNoError(t, err)
	overlayPath, executablePath := filepath.Join(outputDirectory, "overlay.json"), filepath.Join(outputDirectory, "overlay.test")
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))

	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlayPath, "-o", executablePath)
	// Fewer garbage collections save a third of the CPU time of compiling and linking.
	build.Dir, build.Env = directory, append(os.Environ(), "GOGC=400")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("the edited sources do not compile: %v\n%s", err, output)
	}
	return executablePath
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
