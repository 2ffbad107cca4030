package postgres

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
)

// The statistics of narrow give a block one row, partitioned has none, and large has few rows in many blocks.
const sampledSchema = `CREATE TABLE narrow (id int PRIMARY KEY, v text) WITH (autovacuum_enabled = off);
	INSERT INTO narrow VALUES (1, 'v'); ANALYZE narrow; INSERT INTO narrow SELECT generate_series(2, 6), 'v';
	CREATE TABLE partitioned (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
	CREATE TABLE partitioned_0 PARTITION OF partitioned FOR VALUES FROM (0) TO (3);
	CREATE TABLE partitioned_1 PARTITION OF partitioned FOR VALUES FROM (3) TO (5);
	CREATE TABLE partitioned_2 PARTITION OF partitioned DEFAULT;
	INSERT INTO partitioned SELECT generate_series(1, 6), 'v';
	CREATE TABLE large (id int PRIMARY KEY, v text); ALTER TABLE large ALTER v SET STORAGE PLAIN;
	INSERT INTO large SELECT generate_series(1, 6), repeat('v', 5000); ANALYZE large;
	CREATE TABLE empty (id int PRIMARY KEY, v text)`

func TestRandomKeysReachEveryRowWithinTheirPermits(t *testing.T) {
	var tables []config.PostgresTable
	for _, name := range []string{"narrow", "partitioned", "large", "empty"} {
		tables = append(tables, config.PostgresTable{Keys: name + ":<id>", Table: name, ValueColumn: "v"})
	}
	f := newFleet(t, sampledSchema+"; CREATE ROLE shop LOGIN")
	f.config.URL = f.server.GetURLFor("shop")
	f.start(tables...)
	f.expectValue("narrow:1", "v")
	sampleKeys := func(family string, count, expectedPermitCount int) [][]byte {
		samples, err := f.backend.SampleKeys(t.Context(), &status.KeysRequest{Family: family, Count: count})
		if err != nil {
			t.Logf("sample %s: %v", family, err) // The first permits may not have arrived.
			return nil
		}
		if samples.PermitCount != expectedPermitCount || len(samples.Keys) > samples.PermitCount {
			t.Fatalf("%s has %d keys for %d permits, expected %d permits", family, len(samples.Keys), samples.PermitCount, expectedPermitCount)
		}
		return samples.Keys
	}
	for _, family := range []string{"narrow", "partitioned", "large"} {
		missing := map[string]bool{}
		for id := 1; id <= 6; id++ {
			missing[fmt.Sprint(family, ":", id)] = true
		}
		f.waitUntil("each row of "+family+" was sampled", func() bool {
			for _, key := range sampleKeys(family, status.MaxSampleCount, status.MaxSampleCount) {
				delete(missing, string(key))
			}
			return len(missing) == 0
		})
		plan := f.execute("SET enable_seqscan = off; EXPLAIN (FORMAT JSON) " + f.getMapping(family).BuildSample(status.MaxSampleCount))
		if !strings.Contains(plan, "Tid Scan") || strings.Contains(plan, "Seq Scan") {
			t.Errorf("the plan for %s is %s, expected a Tid Scan", family, plan)
		}
	}
	sampleKeys("partitioned", 1, 3)
	if keys := sampleKeys("empty", 4, 4); len(keys) > 0 {
		t.Errorf("the empty table has the keys %q", keys)
	}

	f.execute("REVOKE SELECT ON narrow FROM shop; GRANT SELECT (id, v) ON narrow TO shop")
	f.waitUntil("the error names the grant", func() bool {
		_, err := f.backend.SampleKeys(t.Context(), &status.KeysRequest{Family: "narrow", Count: 1})
		return err != nil && strings.Contains(err.Error(), "GRANT SELECT (ctid) ON public.narrow")
	})
	f.expectValue("narrow:2", "v")
	f.execute("GRANT SELECT (ctid) ON narrow TO shop")
	f.waitUntil("the grant is enough", func() bool { return len(sampleKeys("narrow", 8, 8)) > 0 })
}

func TestRowSamplesHaveTheVersionOfEachCommitThatTheySaw(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (id int PRIMARY KEY, v int); INSERT INTO items VALUES (1, 0)", config.PostgresTable{Keys: "item:<id>", Table: "items", ValueColumn: "v"})
	f.expectValue("item:1", "0")
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	conn := f.connect()
	writer.Go(func() {
		for conn.Exec(ctx, "UPDATE items SET v = v + 1").Close() == nil {
			time.Sleep(time.Millisecond)
		}
	})
	// valuesByVersion has what the node returned at each version.
	valuesByVersion, request := map[keyspace.Version]int{}, &status.RowsRequest{Keys: [][]byte{[]byte("item:1"), []byte("item:2"), []byte("item:x"), []byte("item:01")}}
	f.waitUntil("20 samples were checked", func() bool {
		samples, err := f.backend.SampleRows(t.Context(), request)
		if err != nil {
			return false
		}
		rows := samples.Rows
		if !rows[0].Exists || rows[1].Exists || rows[2].Exists || rows[1].Error+rows[2].Error != "" || rows[3].Error == "" || samples.PermitCount != 2 {
			t.Fatalf("samples = %+v, expected a row, two absent keys and an error, for 2 permits", samples)
		}
		result := f.submitUntilAccepted(frontend.Request{Key: request.Keys[0], MinVersion: rows[0].LastVersion})
		queried, _ := strconv.Atoi(string(rows[0].Value))
		if valuesByVersion[result.Version], _ = strconv.Atoi(string(result.Value)); result.Status != frontend.StatusOK || valuesByVersion[result.Version] < queried {
			t.Fatalf("the read of version %d = %+v, expected at least the queried value %d", rows[0].LastVersion, result, queried)
		}
		return len(valuesByVersion) == 20
	})
}
