package testsize

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// RunWaitingTests is the TestMain of a package whose parallel tests mostly wait. It changes the default of -parallel
// from the number of cores to testsPerCore times that number, and at most maxTestCount.
func RunWaitingTests(m *testing.M, testsPerCore, maxTestCount int) int {
	if err := flag.Set("test.parallel", strconv.Itoa(min(testsPerCore*runtime.GOMAXPROCS(0), maxTestCount))); err != nil {
		panic(err)
	}
	return m.Run() // It parses the command line, which overrides the default.
}
