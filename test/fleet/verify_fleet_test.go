package fleet

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/verify/scoring"
	"example.com/lodestar/internal/verify/testsize"
)

// TestSeparateSetUpAndVerifyFleet follows docs/operate/deployment.md. It takes only the
// ports and the command lines from up.
func TestSeparateSetUpAndVerifyFleet(t *testing.T) {
	acquireFleetSlot(t)
	upDirectory, directory := t.TempDir(), t.TempDir()
	up, processes := startUp(t, upDirectory, "--nodes-per-region", "1", "--items", "1000", "--value-sizes", "price=9", "--partitions", "8", "--secure-clients")
	for name, process := range processes {
		if err := syscall.Kill(process.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, name+" is reaped", func() bool { return syscall.Kill(process.PID, 0) != nil })
	}
	replacer := strings.NewReplacer(upDirectory, directory, "127.0.0.1", "localhost")
	writeTextFile(t, filepath.Join(directory, "lodestar.toml"), replacer.Replace(readTextFile(t, filepath.Join(upDirectory, "lodestar.toml"))))

	origin, export := processes["origin"], filepath.Join(t.TempDir(), "export")
	runLodestar(t, "init", "--dir", directory)
	startLodestar(t, "init", "--dir", directory).expectExit("already initialized")
	runLodestar(t, "export", "--dir", directory, "--data-dir", replacer.Replace(origin.DataDir), "--output", export, "--preload", "0.5")
	var nodes []string
	children := map[string]*child{}
	for name, process := range processes {
		if process.Role == "cache" {
			runLodestar(t, "install-export", "--export", export, "--data-dir", replacer.Replace(process.DataDir))
			nodes = append(nodes, name+"="+process.Region+"@"+process.RESPAddr)
		}
		argv := []string{}
		for _, argument := range process.Argv {
			argv = append(argv, replacer.Replace(argument))
		}
		children[name] = startChild(t, argv...)
	}
	runLodestar(t, "status", "--dir", directory, "--wait", waitTimeout.String())

	arguments := []string{
		"verify-fleet", "--nodes", strings.Join(nodes, ","), "--dir", directory,
		"--duration", "3s", "--read-rate", "1000", "--write-rate", "50", "--resp-rate", "50", "--json",
	}
	verify := startLodestar(t, arguments...)
	waitUntil(t, "the load has run for 1 s", func() bool { return verify.hasExited() || strings.Contains(verify.stderr.String(), "r1 fresh") })
	children["origin"].stopWithSignal(syscall.SIGTERM, "")
	startChild(t, children["origin"].command.Args...)
	verify.expectExit("")
	var report scoring.Report
	if err := json.Unmarshal([]byte(verify.stdout.String()), &report); err != nil {
		t.Fatal(err)
	}
	if !report.IsPassed || report.PeakOriginReads == 0 || report.Windows[0].Reads == 0 {
		t.Fatalf("expected a pass with client reads and origin reads:\n%v", &report)
	}
	startLodestar(t, arguments...).expectExit("expected a new fleet")
	up.stopWithSignal(syscall.SIGTERM, "")
}

func TestVerifyFleetAcceptsALoweredBudget(t *testing.T) {
	acquireFleetSlot(t)
	directory, flags := t.TempDir(), []string{"--regions=1", "--nodes-per-region=1", "--partitions=8", "--items=100"}
	up, _ := startUp(t, directory, flags...)
	runLodestar(t, "budget", "--dir", directory, "30000")
	up.stopWithSignal(syscall.SIGINT, "")
	_, processes := startUp(t, directory, flags...) // This start commits another no-op record.
	arguments := []string{
		"verify-fleet", "--dir", directory, "--nodes", "cache-r0-0=r0@" + processes["cache-r0-0"].RESPAddr,
		"--duration", "2s", "--read-rate", "100", "--write-rate", "20", "--resp-rate", "20",
	}
	runLodestar(t, arguments...)
	runLodestar(t, "budget", "--dir", directory, "20000")
	startLodestar(t, arguments...).expectExit("expected a new fleet")
}

func TestSetUpCommandsRejectBadInput(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const verify = "verify-fleet --dir FLEET --nodes "
	fleetDirectory := newDeployment(t).directory
	for arguments, expectedError := range map[string]string{
		"install-export --export DIR --data-dir DIR": "the export has no",
		verify + "127.0.0.1:0":                       "expected name=region@host:port",
		verify + "a=r0@127.0.0.1:0,a=r1@127.0.0.1:0": "listed twice",
		verify + "a=r0@127.0.0.1:0 --duration 0s":    "duration is 0s",
	} {
		fields := strings.Fields(arguments)
		directory := t.TempDir()
		for index := range fields {
			fields[index] = strings.NewReplacer("DIR", directory, "FLEET", fleetDirectory).Replace(fields[index])
		}
		startLodestar(t, fields...).expectExit(expectedError)
	}
}
