package pgmodel

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9/logging"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

const (
	countedBudget = 1000
	shapeRowCount = 300
)

var permitCountPattern = regexp.MustCompile(`"reads_total": *([0-9]+)`)

// countedFleet is the only reader of its database's tables, so PostgreSQL's statistics count its reads.
type countedFleet struct {
	*fleet
	t                *testing.T
	primary, standby *postgrestest.Server
	client           *client
	standbyCount     int
}

// runOnEachVersion runs test with a started fleet of mappings over schema.
func runOnEachVersion(t *testing.T, schema string, mappings []map[string]any, test func(*testing.T, *countedFleet)) {
	if testing.Short() {
		t.Skip("it runs fleets of processes")
	}
	t.Parallel()
	logging.Disable()
	templates, executable := createTemplates(t), findExecutable(t)
	for _, template := range templates {
		t.Run(fmt.Sprint("version=", template.Version), func(t *testing.T) {
			t.Parallel()
			f := &countedFleet{t: t}
			f.startServers(template, schema)
			f.startFleet(executable, mappings)
			test(t, f)
		})
	}
}

func (f *countedFleet) startServers(template *postgrestest.Server, schema string, settings ...string) {
	var err error
	f.primary, err = template.StartCopy(append(settings, "autovacuum = off", "max_locks_per_transaction = 256")...)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { requireNoError(f.t, f.primary.Close()) })
	f.runSQL(f.primary, schema)
	f.standby, err = f.primary.StartStandby()
	requireNoError(f.t, err)
	f.t.Cleanup(func() { requireNoError(f.t, f.standby.Close()) })
}

func (f *countedFleet) startFleet(executable string, mappings []map[string]any) {
	var err error
	l := minimalLayout
	l.standbyCount = f.standbyCount
	f.fleet, err = newFleet(executable, f.t.TempDir(), l)
	requireNoError(f.t, err)
	f.client = newClient(f.fleet, new(oracle), new(tokenSource))
	f.t.Cleanup(func() {
		requireNoError(f.t, errors.Join(f.client.close(), f.close(context.WithoutCancel(f.t.Context()))))
	})
	f.settings["partitions"], f.originSettings["budget"] = 4, countedBudget
	socketDirectories := filepath.Dir(f.primary.GetDataDirectory()) + "," + filepath.Dir(f.standby.GetDataDirectory())
	f.postgresSettings["url"] = "postgres://lodestar@/postgres?target_session_attrs=primary&host=" + socketDirectories
	f.postgresSettings["standby_url"] = f.standby.GetURLFor("lodestar")
	requireNoError(f.t, f.writeConfig(mappings))
	f.requireCommand("postgres-setup", "--apply", "--admin-url", f.primary.GetURL())
	f.requireCommand("init")
	requireNoError(f.t, f.startProcesses(f.processes...))
}

func (f *countedFleet) runSQL(server *postgrestest.Server, query string) string {
	f.t.Helper()
	text, err := runQuery(f.t.Context(), server, query)
	requireNoError(f.t, err)
	return text
}

func (f *countedFleet) requireCommand(arguments ...string) {
	f.t.Helper()
	requireNoError(f.t, f.runCommand(f.t.Context(), arguments...))
}

// expectValues reads each key until it is not refused.
func (f *countedFleet) expectValues(expected map[string]string, isStrict bool) {
	f.t.Helper()
	unread := maps.Clone(expected)
	requireNoError(f.t, retryUntilTimeout(f.t.Context(), recoveryTimeout, func() error {
		reads, err := f.client.fetchReads(f.t.Context(), f.client.drawServer(), slices.Collect(maps.Keys(unread)), isStrict)
		for _, current := range reads {
			if delete(unread, current.key); current.value != expected[current.key] {
				f.t.Fatalf("%s is %.100q, expected %.100q", current.key, current.value, expected[current.key])
			}
		}
		return err
	}))
}

// countPermits returns the reads that the origin's audit has counted.
func (f *countedFleet) countPermits() (permitCount int) {
	requireNoError(f.t, retryUntilTimeout(f.t.Context(), recoveryTimeout, func() (err error) {
		command := exec.CommandContext(f.t.Context(), f.executable, "status", "--json")
		command.Dir = f.directory
		output, commandErr := command.Output()
		match := permitCountPattern.FindSubmatch(output)
		if match == nil {
			return errors.Join(commandErr, fmt.Errorf("the status is %s, expected the origin's reads", output))
		}
		permitCount, err = strconv.Atoi(string(match[1]))
		return err
	}))
	return permitCount
}

// stopOrigin returns once its backends have exited, which flushes their statistics.
func (f *countedFleet) stopOrigin() {
	requireNoError(f.t, f.shards[0].origin.Stop(f.t.Context()))
	for _, server := range []*postgrestest.Server{f.primary, f.standby} {
		requireNoError(f.t, waitUntilTrue(f.t.Context(), server, "SELECT count(*) = 0 FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"))
	}
}

// countRows returns what both servers have read of a table. Index entries also count index-only scans, but dead rows too.
func (f *countedFleet) countRows(shape *postgrestest.TableShape) (rowCount int) {
	query := fmt.Sprintf(`SELECT sum(seq_tup_read + CASE WHEN %[2]t THEN idx_tup_fetch ELSE (SELECT sum(idx_tup_read) FROM pg_stat_user_indexes i WHERE i.relid = t.relid) END)
		FROM pg_stat_user_tables t WHERE relid = '%[1]s'::regclass OR relid IN (SELECT relid FROM pg_partition_tree('%[1]s'))`, shape.Name, shape.HasDeadRows())
	for _, server := range []*postgrestest.Server{f.primary, f.standby} {
		count, err := strconv.Atoi(f.runSQL(server, query))
		requireNoError(f.t, err)
		rowCount += count
	}
	return rowCount
}

// measureLimit returns the most rows that run may have read: no more than its permits, or than the budget in each second.
func (f *countedFleet) measureLimit(run func()) int {
	earlierCount, startedAt := f.countPermits(), time.Now()
	run()
	return min(countedBudget*int(time.Since(startedAt)/time.Second+1), f.countPermits()-earlierCount)
}

// checkReads runs read once for each of groups, on an empty node, and compares the servers' counters with its limit.
func (f *countedFleet) checkReads(kind string, groups [][]postgrestest.TableShape, contents map[string]map[string]string, read func(firstName string)) {
	countGroupRows := func(group []postgrestest.TableShape) (rowCount int) {
		for index := range group {
			rowCount += f.countRows(&group[index])
		}
		return rowCount
	}
	node, earlierCounts, limits := f.shards[0].nodes[0], make([]int, len(groups)), make([]int, len(groups))
	requireNoError(f.t, errors.Join(node.Kill(f.t.Context()), node.WipeDisk()))
	for index, group := range groups {
		earlierCounts[index] = countGroupRows(group)
	}
	requireNoError(f.t, f.startProcesses(f.processes...))
	f.expectValues(map[string]string{"plain:0": valueAbsent}, true)
	for index, group := range groups {
		limits[index] = f.measureLimit(func() { read(group[0].Name) })
	}
	f.stopOrigin()
	for index, group := range groups {
		var names []string
		rowCount, minRowCount := countGroupRows(group)-earlierCounts[index], 0
		for _, shape := range group {
			names, minRowCount = append(names, shape.Name), minRowCount+len(contents[shape.Name])
		}
		f.t.Logf("%s of %s: %d keys, %d rows read, limit %d", kind, names, minRowCount, rowCount, limits[index])
		if rowCount < minRowCount || rowCount > limits[index] {
			f.t.Errorf("%s of %s read %d rows, expected from %d to %d", kind, names, rowCount, minRowCount, limits[index])
		}
	}
}

func TestServerReadsNoMoreRowsThanThePermits(t *testing.T) {
	var schema strings.Builder
	var mappings []map[string]any
	for _, shape := range postgrestest.AllTableShapes {
		schema.WriteString(shape.BuildSchema(shapeRowCount))
		mappings = append(mappings, map[string]any{"keys": shape.GetKeyTemplate(), "table": shape.Name, "value_column": "quantity", "where": shape.Where})
	}
	runOnEachVersion(t, schema.String(), mappings, func(t *testing.T, f *countedFleet) {
		contents := map[string]map[string]string{}
		for _, shape := range postgrestest.AllTableShapes {
			var content map[string]string
			requireNoError(t, json.Unmarshal([]byte(f.runSQL(f.primary, shape.BuildContentQuery())), &content))
			contents[shape.Name] = content
			f.expectValues(map[string]string{shape.Name + strings.Repeat(":0", len(shape.KeyColumns)-1) + ":-1": valueAbsent}, true)
		}
		f.stopOrigin()
		eachShape := slices.Collect(slices.Chunk(postgrestest.AllTableShapes, 1))
		f.checkReads("the misses", eachShape, contents, func(name string) { f.expectValues(contents[name], false) })
		f.checkReads("a scan", eachShape, contents, func(name string) { f.requireCommand("warm", name) })
		for _, flags := range [][]string{nil, {"--standby"}} {
			f.checkReads(fmt.Sprint("an export ", flags), [][]postgrestest.TableShape{postgrestest.AllTableShapes}, contents, func(string) {
				f.requireCommand(append([]string{"export", "--output", filepath.Join(t.TempDir(), "export")}, flags...)...)
			})
		}
	})
}
