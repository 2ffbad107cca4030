package postgres

import (
	"path/filepath"
	"time"

	"example.com/lodestar/internal/origin/postgres/postgrestest"
)

const defaultStandbyName = "walreceiver"

func formatSocketPath(directory string) string { return filepath.Join(directory, ".s.PGSQL.5432") }

func (f *testFleet) withdrawStandby(target string) {
	f.Helper()
	_, err := f.backend.withdrawStandby(target)
	f.requireNoError(err)
}

// promoteStandby leaves the former primary running, with an outdated price:{1}.
func (f *testFleet) promoteStandby(standby *postgrestest.Server) {
	f.executeAt(standby, "SELECT pg_promote()")
	f.executeAt(standby, "UPDATE products SET price = 7 WHERE id = 1")
}

func (f *testFleet) expectNoProgress() {
	f.Helper()
	if _, err := f.backend.AwaitProgress(); err == nil {
		f.Fatal("AwaitProgress = nil, expected an error while a standby may have been promoted")
	}
}

func (f *testFleet) expectProgressFor(duration time.Duration) {
	f.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		_, err := f.backend.AwaitProgress()
		f.requireNoError(err)
	}
}
