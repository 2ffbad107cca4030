package mutation

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"example.com/lodestar/internal/verify/overlay"
)

// combined holds one test executable per package, with every mutant that edits only function bodies.
var combined struct {
	directory string
	// mutex guards the assignment of the next three fields.
	mutex      sync.Mutex
	sources    map[string]string
	hasMutant  map[string]bool
	byPackage  map[string]*combinedBuild
	firstBuild sync.Once
}

type combinedBuild struct {
	mutex          sync.Mutex
	executablePath string
}

func TestMain(m *testing.M) {
	var err error
	if combined.directory, err = os.MkdirTemp("", "lodestar-mutants-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(combined.directory)
	m.Run()
}

// combineMutants must precede any build.
func combineMutants(t *testing.T) {
	combined.mutex.Lock()
	defer combined.mutex.Unlock()
	if combined.byPackage != nil {
		return
	}
	variants, byPackage := map[string]map[string]string{}, map[string]*combinedBuild{}
	for _, m := range loadMutants(t) {
		byPackage[m.packageDirectory] = new(combinedBuild)
		// buildMutant reports the error, so that the other mutants still run.
		if sources, err := m.applyEdits(); err == nil && !m.IsMetered {
			variants[m.name] = sources
		}
	}
	var err error
	combined.sources, combined.hasMutant, err = overlay.CombineVariants(variants)
	requireNoError(t, err)
	combined.byPackage = byPackage
}

func buildCombined(t *testing.T, packageDirectory string) string {
	build := combined.byPackage[packageDirectory]
	build.mutex.Lock()
	defer build.mutex.Unlock()
	buildIfMissing := func() {
		if build.executablePath == "" {
			outputDirectory := filepath.Join(combined.directory, packageDirectory)
			requireNoError(t, os.MkdirAll(outputDirectory, 0o700))
			build.executablePath = overlay.BuildTestsInto(t, outputDirectory, filepath.Join(internalDirectory, packageDirectory), combined.sources)
		}
	}
	// The other builds wait for the first, and then find the packages that they share in the build cache.
	combined.firstBuild.Do(buildIfMissing)
	buildIfMissing()
	return build.executablePath
}

// buildMutant returns the path of a test executable that contains m.
func buildMutant(t *testing.T, m *mutant) string {
	if combined.hasMutant[m.name] {
		return buildCombined(t, m.packageDirectory)
	}
	sources, err := m.applyEdits()
	requireNoError(t, err)
	if m.IsMetered {
		overlay.AddMeter(t, internalDirectory, sources)
	}
	return overlay.BuildTests(t, filepath.Join(internalDirectory, m.packageDirectory), sources)
}
