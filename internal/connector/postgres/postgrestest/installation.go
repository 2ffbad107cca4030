package postgrestest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
)

const (
	// PathVariable names the environment variable that lists directories with initdb, in the syntax of PATH.
	// An element may be a glob pattern. They are searched before PATH and Debian's directories.
	PathVariable = "LODESTAR_POSTGRES_PATH"
	// VersionVariable names the environment variable that selects the default major version. Without it, that is the newest.
	VersionVariable = "LODESTAR_POSTGRES_VERSION"
)

// ErrNotInstalled means that the server's programs were not found.
var ErrNotInstalled = errors.New("not installed: no such initdb is in " + PathVariable + ", PATH or /usr/lib/postgresql")

// Installation is the programs of one major version.
type Installation struct {
	Version          int
	programDirectory string
}

// findInstallations returns the first installation found of each major version, oldest first.
var findInstallations = sync.OnceValues(func() ([]Installation, error) {
	var installations []Installation
	patterns := slices.Concat(filepath.SplitList(os.Getenv(PathVariable)), filepath.SplitList(os.Getenv("PATH")), []string{"/usr/lib/postgresql/*/bin"})
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join(pattern, "initdb"))
		if err != nil {
			return nil, fmt.Errorf("search %q: %w", pattern, err)
		}
		for _, path := range paths {
			installation, err := inspectInstallation(path)
			if err != nil {
				return nil, fmt.Errorf("get the version of %s: %w", path, err)
			}
			installations = append(installations, installation)
		}
	}
	slices.SortStableFunc(installations, func(a, b Installation) int { return a.Version - b.Version })
	return slices.CompactFunc(installations, func(a, b Installation) bool { return a.Version == b.Version }), nil
})

func inspectInstallation(initdbPath string) (Installation, error) {
	path, err := filepath.EvalSymlinks(initdbPath)
	if err != nil {
		return Installation{}, err
	}
	output, err := exec.CommandContext(context.Background(), path, "--version").Output()
	if err != nil {
		return Installation{}, err
	}
	installation := Installation{programDirectory: filepath.Dir(path)}
	_, err = fmt.Sscanf(string(output), "initdb (PostgreSQL) %d", &installation.Version)
	return installation, err
}

// FindVersion returns the installation of a major version.
func FindVersion(version int) (Installation, error) {
	installations, err := findInstallations()
	if err != nil {
		return Installation{}, err
	}
	index := slices.IndexFunc(installations, func(i Installation) bool { return i.Version == version })
	if index < 0 {
		return Installation{}, fmt.Errorf("PostgreSQL %d is %w", version, ErrNotInstalled)
	}
	return installations[index], nil
}

// findAtLeast returns the default version, or the newest if the default is below minVersion.
func findAtLeast(minVersion int) (Installation, error) {
	installations, err := findInstallations()
	if err != nil {
		return Installation{}, err
	}
	if selected := os.Getenv(VersionVariable); selected != "" {
		index := slices.IndexFunc(installations, func(i Installation) bool { return strconv.Itoa(i.Version) == selected })
		if index < 0 { // Not ErrNotInstalled: tests of a version that was asked for must fail, not skip.
			return Installation{}, fmt.Errorf("%s = %q, expected the major version of one of %v", VersionVariable, selected, installations)
		}
		if installations[index].Version >= minVersion {
			return installations[index], nil
		}
	}
	if len(installations) == 0 || installations[len(installations)-1].Version < minVersion {
		return Installation{}, fmt.Errorf("PostgreSQL %d or later is %w", minVersion, ErrNotInstalled)
	}
	return installations[len(installations)-1], nil
}
