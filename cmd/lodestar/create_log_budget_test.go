package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/origin/postgres/postgrestest"
)

// setUpPriceDatabase returns the flags of up for one node in front of a new table of 300 prices.
func setUpPriceDatabase(t *testing.T) []string {
	server := postgrestest.StartForTest(t)
	executeSQL(t, server, "CREATE TABLE products (id bigint PRIMARY KEY, price int); INSERT INTO products SELECT id, id FROM generate_series(1, 300) id")
	path := filepath.Join(t.TempDir(), "shop.toml")
	const format = "[origin.postgres]\nurl = %q\ntables = [{keys = 'price:{*}', table = 'products', key_column = 'id', value_column = 'price'}]\n"
	requireSuccess(t, os.WriteFile(path, fmt.Appendf(nil, format, server.GetURL()), 0o600))
	runLodestar(t, "postgres-setup", "--config", path, "--apply")
	return []string{"--postgres-config", path, "--regions=1", "--nodes-per-region=1", "--partitions=8"}
}

func TestCreateLogNeedsTheBudgetOfALostOrigin(t *testing.T) {
	acquireFleetSlot(t)
	f, flags := &operatedFleet{T: t, directory: t.TempDir()}, setUpPriceDatabase(t)
	up, processes := startUp(t, f.directory, flags...)
	up.stopWithSignal(syscall.SIGINT, "")
	for _, process := range processes {
		requireSuccess(t, os.RemoveAll(process.DataDir))
	}
	startLodestar(t, "create-log", "--dir", f.directory).expectExit("repeat with --budget N")
	startLodestar(t, "create-log", "--dir", f.directory, "--budget=0").expectExit("budget is 0")
	runLodestar(t, "create-log", "--dir", f.directory, "--budget=100")
	startUp(t, f.directory, flags...)
	f.expectResult(true, `^budget 100 `, "budget")
}

func TestInterruptedPreloadIsRepeated(t *testing.T) {
	acquireFleetSlot(t)
	f, flags := &operatedFleet{T: t, directory: t.TempDir()}, append(setUpPriceDatabase(t), "--preload=1")
	first := startLodestar(t, append([]string{"up", "--dir", f.directory, "--base-port=0", "--origin-budget=2"}, flags...)...)
	waitUntil(t, "up names the budget as the preload's limit", func() bool { return strings.Contains(first.stderr.String(), "lodestar budget N") })
	first.stopWithSignal(syscall.SIGINT, "")
	_, f.processes = startUp(t, f.directory, flags...)
	f.expectEntriesPerRegion(300)
}
