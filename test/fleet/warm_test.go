package fleet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/status"
)

// countEntriesByRegion sums the entries of the cache nodes.
func (f *operatedFleet) countEntriesByRegion() map[string]uint64 {
	counts := map[string]uint64{}
	for _, process := range f.waitUntilReady().Processes {
		if process.Cache != nil {
			counts[process.Region] += process.Cache.EntryCount
		}
	}
	return counts
}

func (f *operatedFleet) expectEntriesPerRegion(expected uint64) {
	f.Helper()
	for region, count := range f.countEntriesByRegion() {
		if count != expected {
			f.Fatalf("%s has %d entries, expected %d", region, count, expected)
		}
	}
}

func TestWarmCommand(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"secured": {"--secure-clients"}, "sharded": {"--shards", "2"}} {
		t.Run(name, func(t *testing.T) {
			acquireFleetSlot(t)
			f := &operatedFleet{T: t, directory: t.TempDir()}
			_, f.processes = startUp(t, f.directory, append(flags, "--regions", "2", "--items", "1000", "--preload", "0", "--partitions", "8", "--origin-budget", "1000")...)
			f.checkRefusedScans()
			f.checkScanWithinBudget()
			f.checkInterruptedScan()
			f.checkScanIsInSnapshots()
			f.checkScanStartsDuringOriginRestart()
		})
	}
}

func (f *operatedFleet) checkRefusedScans() {
	f.expectResult(false, `family is "prices", expected one of \["price" "stock" "catalog"\]`, "warm", "prices")
	f.expectResult(false, "--rows-per-second is 0, expected 1 to", "warm", "--rows-per-second", "0")
	tokenPath := filepath.Join(f.TempDir(), "token")
	if err := os.WriteFile(tokenPath, []byte("the-token-of-an-application"), 0o600); err != nil {
		f.Fatal(err)
	}
	runLodestar(f.T, "credentials", "add", "shop", "--access", "write", "--password-file", tokenPath, "--dir", f.directory)
	waitUntil(f.T, "warm stops at a refusal of its token", func() bool {
		output, isSuccess := f.tryCommand("", "warm", "--token-file", tokenPath)
		return !isSuccess && strings.Contains(output, "has write access, expected admin")
	})
	f.expectEntriesPerRegion(0)
}

func (f *operatedFleet) checkScanWithinBudget() {
	f.expectResult(true, `^Scanned 1,000 rows into 4 cache nodes\.\n$`, "warm", "price")
	f.expectEntriesPerRegion(1000)
	var readCount, rejectedCount int64
	for _, process := range f.waitUntilReady().Processes {
		if process.Origin != nil {
			readCount += process.Origin.ReadsTotal
			rejectedCount += process.Origin.RejectedTotal
		}
	}
	if readCount < 1000 || rejectedCount != 0 {
		f.Fatalf("the audit has %d reads and %d rejections, expected at least 1000 and 0", readCount, rejectedCount)
	}
}

func (f *operatedFleet) checkInterruptedScan() {
	command := startChild(f.T, executable, "warm", "--dir", f.directory, "--rows-per-second", "20")
	waitUntil(f.T, "the scan has begun", func() bool { return f.countEntriesByRegion()["r1"] > 1010 })
	f.expectResult(false, "a scan of all families is in progress", "warm", "stock")
	if err := command.command.Process.Kill(); err != nil {
		f.Fatal(err)
	}
	f.signalProcess("cache-r1-0", syscall.SIGKILL)
	f.waitForExit("cache-r1-0")
	f.expectResult(false, "no progress for 3s, .* cache-r1-0: .*; the same command resumes the scan", "warm", "--rows-per-second", "100000", "--timeout", "3s")
	f.startProcess("cache-r1-0")
	f.expectResult(true, `Scanned 3,000 rows into 4 cache nodes\.\n$`, "warm", "--rows-per-second", "100000")
	f.expectEntriesPerRegion(3000)
}

func (f *operatedFleet) checkScanStartsDuringOriginRestart() {
	processes := f.waitUntilReady().Processes
	name := processes[slices.IndexFunc(processes, func(process status.Process) bool { return process.Origin != nil })].Name
	f.signalProcess(name, syscall.SIGKILL)
	f.waitForExit(name)
	f.expectResult(false, name+": .*connection refused", "warm", "--timeout", "1ms")
	command := startChild(f.T, executable, "warm", "price", "--dir", f.directory, "--reply-timeout", "20s")
	waitUntil(f.T, "warm has tried to reach the origin", func() bool { return strings.Contains(command.stderr.String(), name+": ") })
	f.startProcess(name)
	waitUntil(f.T, "warm exits", command.hasExited)
	if !command.command.ProcessState.Success() || !strings.Contains(command.stdout.String(), "Scanned 1,000 rows into 4 cache nodes.") {
		f.Fatalf("warm printed %q and %q, expected a scan of 1,000 rows", command.stdout.String(), command.stderr.String())
	}
}

func (f *operatedFleet) checkScanIsInSnapshots() {
	names := []string{"cache-r0-0", "cache-r0-1", "cache-r1-0", "cache-r1-1"}
	for _, name := range names {
		f.signalProcess(name, syscall.SIGKILL)
		f.waitForExit(name)
	}
	for _, name := range names {
		f.startProcess(name)
	}
	f.expectEntriesPerRegion(3000)
}
