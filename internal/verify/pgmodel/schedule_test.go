package pgmodel

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9/logging"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/verify/testsize"
)

var (
	firstSeed            = flag.Uint64("seed", 1, "first seed")
	scheduleCount        = flag.Uint64("schedules", 12, "number of consecutive seeds")
	replicaScheduleCount = flag.Uint64("replica-schedules", 2, "number of consecutive seeds with origin replicas")
	versionList          = flag.String("versions", "15,18", "major versions of PostgreSQL; a seed modulo their number selects one")
	planText             = flag.String("plan", "", "steps to run instead of each seed's own")
	withoutList          = flag.String("without", "", "comma-separated actions to leave out")
	ignoresStalls        = flag.Bool("ignore-stalls", false, "fail on a refused read of an undisturbed table even if the machine has stalled")
	pipelinesWrites      = flag.Bool("pipelined-writes", false, "also write pipelines of several rows, which the origin commits in batches")
	executablePath       = flag.String("executable", "", "absolute path of the lodestar to test; the default is built from this source")
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func findExecutable(t *testing.T) string {
	if *executablePath != "" {
		return *executablePath
	}
	path := filepath.Join(t.TempDir(), "lodestar")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, "example.com/lodestar/cmd/lodestar").CombinedOutput(); err != nil {
		t.Fatalf("build lodestar: %v: %s", err, output)
	}
	return path
}

func createTemplates(t *testing.T) (templates []*postgrestest.Server) {
	for text := range strings.SplitSeq(*versionList, ",") {
		version, err := strconv.Atoi(text)
		requireNoError(t, err)
		installation, err := postgrestest.FindVersion(version)
		if errors.Is(err, postgrestest.ErrNotInstalled) && *versionList == flag.Lookup("versions").DefValue {
			t.Skip(err)
		}
		requireNoError(t, err)
		template, err := NewTemplate(t.Context(), installation)
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, template.Close()) })
		templates = append(templates, template)
	}
	return templates
}

func TestSchedules(t *testing.T) { runSchedules(t, *scheduleCount, 0) }

func TestOriginReplicaSchedules(t *testing.T) {
	t.Parallel()
	runSchedules(t, *replicaScheduleCount, 2)
}

func runSchedules(t *testing.T, count uint64, standbyCount int) {
	testsize.SkipIfShort(t)
	logging.Disable()
	templates, executable, statistics := createTemplates(t), findExecutable(t), &Statistics{}
	t.Cleanup(func() { t.Log(statistics) })
	// PostgreSQL would outlive an interrupted test.
	ctx, stop := signal.NotifyContext(t.Context(), os.Interrupt, syscall.SIGTERM)
	t.Cleanup(stop)
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		template := templates[seed%uint64(len(templates))]
		t.Run(fmt.Sprintf("seed=%d,version=%d", seed, template.Version), func(t *testing.T) {
			t.Parallel()
			requireNoError(t, ctx.Err())
			directory, err := os.MkdirTemp("", fmt.Sprintf("pgmodel-%d-", seed)) //nolint:usetesting // A failure keeps its logs.
			requireNoError(t, err)
			err = RunSchedule(ctx, Options{
				Executable: executable, Template: template, Directory: directory, Seed: seed, StandbyCount: standbyCount,
				Plan: *planText, Without: strings.Split(*withoutList, ","), IgnoresStalls: *ignoresStalls, PipelinesWrites: *pipelinesWrites, Statistics: statistics,
			})
			if err != nil {
				t.Fatalf("-versions %d -seed %d: %v\nlogs are in %s", template.Version, seed, err, directory)
			}
			requireNoError(t, os.RemoveAll(directory))
		})
	}
}
