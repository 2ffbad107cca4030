package fleet

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestRestoreOfEveryDirectoryKeepsALoweredBudget(t *testing.T) {
	for _, survivor := range []string{"cache-r0-0", "gateway-r0-0", "admission-0", "database"} {
		t.Run(survivor, func(t *testing.T) {
			acquireFleetSlot(t)
			f, backup := &operatedFleet{T: t, directory: t.TempDir()}, t.TempDir()
			flags := []string{"--regions=1", "--nodes-per-region=1", "--gateways-per-region=1", "--partitions=8", "--items=10"}
			if survivor == "database" {
				flags = setUpPriceDatabase(t)
			}
			up, _ := startUp(t, f.directory, flags...)
			up.stopWithSignal(syscall.SIGINT, "")
			requireSuccess(t, os.CopyFS(backup, os.DirFS(filepath.Join(f.directory, "data"))))
			_, f.processes = startUp(t, f.directory, flags...)
			runLodestar(t, "budget", "--dir", f.directory, "100")

			for name := range f.processes {
				if name != survivor {
					f.signalProcess(name, syscall.SIGKILL)
					f.waitForExit(name)
				}
			}
			for name, process := range f.processes {
				if name == "origin" || strings.HasPrefix(name, "log") {
					requireSuccess(t, errors.Join(os.RemoveAll(process.DataDir), os.CopyFS(process.DataDir, os.DirFS(filepath.Join(backup, name)))))
				}
				if name != survivor {
					f.startProcess(name)
				}
			}
			f.waitForOutput(`^budget 100 `, "budget")
			runLodestar(t, "budget", "--dir", f.directory, "5000")
			time.Sleep(time.Second) // Every holder has reported by then.
			f.expectResult(true, `^budget 5,?000 `, "budget")
		})
	}
}
