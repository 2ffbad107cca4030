package compatibility

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var exampleOutput = regexp.MustCompile(`^price 19\.99 is fresh at version \d+\n$`)

func TestExamples(t *testing.T) {
	runOnEachFleet(t, func(t *testing.T, f *fleet) {
		environment := append(os.Environ(), "LODESTAR_ADDRESSES="+strings.Join(f.writer.Addresses, ","), "LODESTAR_URL="+f.getURL())
		if f.writer.CAFile != "" {
			environment = append(environment, "LODESTAR_CA_FILE="+f.writer.CAFile,
				"NODE_EXTRA_CA_CERTS="+f.writer.CAFile, "LODESTAR_USERNAME="+f.writer.Username, "LODESTAR_PASSWORD="+f.writer.Password)
		}
		for pattern, getArgv := range map[string]func(*testing.T) []string{
			"go/*/main.go":            func(*testing.T) []string { return []string{"go", "run"} },
			"python/*_example.py":     func(t *testing.T) []string { return []string{findPython(t, "redis"), "-B"} },
			"javascript/*-example.js": func(t *testing.T) []string { return []string{findNode(t)} },
		} {
			paths, _ := filepath.Glob(filepath.Join(examplesDirectory, pattern))
			if len(paths) == 0 {
				t.Errorf("no example matches %s", pattern)
			}
			for _, path := range paths {
				t.Run(strings.TrimPrefix(path, examplesDirectory+"/"), func(t *testing.T) {
					argv := append(getArgv(t), path)
					waitUntil(t, func() error {
						command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
						command.Env = environment
						output, err := command.CombinedOutput()
						if err != nil {
							return fmt.Errorf("%w: %s", err, output)
						}
						if !exampleOutput.Match(output) {
							t.Errorf("output = %q, expected %v", output, exampleOutput)
						}
						return nil
					})
				})
			}
		}
	})
}

func TestIoredisExampleNamesAWrongPassword(t *testing.T) {
	runOnEachFleet(t, func(t *testing.T, f *fleet) {
		waitUntil(t, func() error {
			command := exec.CommandContext(t.Context(), findNode(t), filepath.Join(examplesDirectory, "javascript", "ioredis-example.js"))
			command.Env = append(os.Environ(), "LODESTAR_ADDRESSES="+strings.Join(f.writer.Addresses, ","),
				"LODESTAR_CA_FILE="+f.writer.CAFile, "LODESTAR_USERNAME=writer", "LODESTAR_PASSWORD=wrong")
			if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "WRONGPASS") {
				return fmt.Errorf("output = %q, expected a failure with WRONGPASS", output)
			}
			return nil
		})
	})
}

func TestExampleTypes(t *testing.T) {
	for language, getArgv := range map[string]func(*testing.T) []string{
		"python": func(t *testing.T) []string {
			return []string{findPython(t, "mypy, redis"), "-m", "mypy", "--cache-dir", t.TempDir(), "."}
		},
		"javascript": func(t *testing.T) []string { return []string{findNode(t), "node_modules/.bin/tsc"} },
	} {
		t.Run(language, func(t *testing.T) {
			argv := getArgv(t)
			command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
			command.Dir = filepath.Join(examplesDirectory, language)
			if output, err := command.CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
}
