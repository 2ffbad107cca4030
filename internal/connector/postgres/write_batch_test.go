package postgres

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/status"
)

// applyInGroups offers writes until the backend has taken them all, in groups of up to groupSize.
func (f *testFleet) applyInGroups(writes []origin.Write, groupSize int) (outcomes []origin.Outcome) {
	var awaits []func() []origin.Outcome
	for len(writes) > 0 {
		group := slices.Clone(writes[:min(len(writes), groupSize)])
		awaits = append(awaits, f.backend.ApplyWrites(group))
		writes = writes[len(slices.DeleteFunc(group, func(write origin.Write) bool { return write.IsPostponed })):]
	}
	for _, await := range awaits {
		outcomes = append(outcomes, await()...)
	}
	return outcomes
}

func (f *testFleet) getBatchedCount() int {
	return int(status.ReadMetric(f.connector.metrics.batchedWrites))
}

// awaitExtraConnections returns once batches run on several connections, which they then do for writeConnectionLifetime.
func (f *testFleet) awaitExtraConnections() {
	w := f.connector.session.Load().writer
	f.waitUntil("the writer has extra connections", func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.isExclusive {
			w.requestExtraConnections()
		}
		return len(w.extraConnections) > 0
	})
}

// buildSets returns a set of each of count keys from the first. keyFormat takes the number, which is also the value.
func buildSets(keyFormat string, first, count int) (writes []origin.Write) {
	for number := first; number < first+count; number++ {
		writes = append(writes, origin.Write{Key: fmt.Appendf(nil, keyFormat, number), Value: fmt.Append(nil, number)})
	}
	return writes
}

func (f *testFleet) expectStatuses(outcomes []origin.Outcome, exceptions map[int]wire.WriteStatus) {
	f.Helper()
	for index, outcome := range outcomes {
		expected, isException := exceptions[index]
		if !isException {
			expected = wire.WriteSequenced
		}
		if outcome.Status != expected {
			f.Fatalf("outcome %d is %+v, expected status %d", index, outcome, expected)
		}
	}
}

// expectRisingVersions checks that the sequenced writes have versions in their own order, also across keys.
func (f *testFleet) expectRisingVersions(outcomes []origin.Outcome) {
	f.Helper()
	var lastVersion keyspace.Version
	for index, outcome := range outcomes {
		if outcome.Status != wire.WriteSequenced {
			continue
		}
		if outcome.Version <= lastVersion {
			f.Fatalf("write %d has version %d, expected one above the %d of an earlier write", index, outcome.Version, lastVersion)
		}
		lastVersion = outcome.Version
	}
}

// prefixedSchema takes a prefix for its names.
const prefixedSchema = `
	CREATE TABLE %[1]s_seller (id int PRIMARY KEY, name varchar(6), code text, mentor_id int REFERENCES %[1]s_seller);
	CREATE UNIQUE INDEX ON %[1]s_seller (lower(code));
	CREATE TABLE %[1]s_offer (seller_id int REFERENCES %[1]s_seller, sku text, price numeric(6, 2) CHECK (price > 0), tags varchar(4)[], notes jsonb, term interval hour,
		PRIMARY KEY (seller_id, sku)) PARTITION BY HASH (sku);
	CREATE TABLE %[1]s_offer_0 PARTITION OF %[1]s_offer FOR VALUES WITH (MODULUS 2, REMAINDER 0);
	CREATE TABLE %[1]s_offer_1 PARTITION OF %[1]s_offer FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	CREATE TABLE %[1]s_stock (id int PRIMARY KEY, quantity int NOT NULL);
	INSERT INTO %[1]s_seller SELECT generate_series(0, 19); INSERT INTO %[1]s_stock SELECT generate_series(0, 199), 0;
	INSERT INTO %[1]s_offer SELECT id, 's' || generate_series(0, 9), 1 FROM %[1]s_seller;`

// drawRandomWrite returns a key without its prefix, and a value or absent. One in irregularPeriod writes is of a kind that can fail or end a batch.
func drawRandomWrite(random *rand.Rand, irregularPeriod int) (key, value string) {
	drawNumber := func(count int) int { return random.IntN(1 + random.IntN(count)) }
	seller, offer := fmt.Sprint("seller:", drawNumber(30)), fmt.Sprintf(":%d:s%d", drawNumber(20), drawNumber(11))
	if random.IntN(irregularPeriod) == 0 {
		rare := [][2]string{
			{seller, fmt.Sprintf(`{"code": "%c"}`, "aAbB"[random.IntN(4)])}, {seller, `{"code": null}`}, {seller, `{"name": "too long"}`},
			{fmt.Sprint("seller:", random.IntN(60)), fmt.Sprintf(`{"mentor_id": %d}`, random.IntN(60))}, {fmt.Sprintf("price:%d:s0", random.IntN(60)), "1"},
			{"price" + offer, "-1"}, {"price" + offer, "text"}, {"offer" + offer, absent}, {"offer" + offer, `{"tags": ["too long"]}`}, {"offer" + offer, "no object"},
			{"stock:200", "1"}, {"stock:1", "\x00"},
		}[random.IntN(12)]
		return rare[0], rare[1]
	}
	text, _ := json.Marshal([]string{"", "NULL", `"\`, "{a,}", " é "}[random.IntN(5)])
	common := [][2]string{
		{seller, fmt.Sprintf(`{"name": %s}`, text)}, {"price" + offer, fmt.Sprint(1 + random.IntN(999))}, {fmt.Sprint("stock:", drawNumber(200)), fmt.Sprint(random.IntN(999))},
		{"offer" + offer, fmt.Sprintf(`{"price": 2.5, "tags": [%s, null], "notes": {"a": %[1]s}, "term": "%d"}`, text, random.IntN(9))}, {"offer" + offer, `{"notes": null, "tags": null}`},
	}[random.IntN(5)]
	return common[0], common[1]
}

func TestBatchesHaveTheResultsOfSingleWrites(t *testing.T) {
	prefixes, schema := []string{"single", "batched"}, ""
	var tables []config.PostgresTable
	for _, prefix := range prefixes {
		schema += fmt.Sprintf(prefixedSchema, prefix)
		tables = append(tables, []config.PostgresTable{
			{Keys: prefix + "seller:<id>", Table: prefix + "_seller", Columns: allColumns, Writes: config.WritesAll},
			{Keys: prefix + "offer:<seller_id>:<sku>", Table: prefix + "_offer", Columns: allColumns, Writes: config.WritesAll, ArrayFormat: "json"},
			{Keys: prefix + "price:<seller_id>:<sku>", Table: prefix + "_offer", ValueColumn: "price", Writes: config.WritesAll},
			{Keys: prefix + "stock:<id>", Table: prefix + "_stock", ValueColumn: "quantity", Writes: config.WritesUpdate},
		}...)
	}
	f := startFleet(t, schema, tables...)
	for _, table := range tables {
		f.submitUntilAccepted(frontend.Request{Key: []byte(strings.NewReplacer("<id>", "1", "<seller_id>", "1", "<sku>", "s").Replace(table.Keys))})
	}
	seed := rand.Uint64()
	var outcomes [2][]origin.Outcome
	var writes []origin.Write
	for index, prefix := range prefixes {
		random := rand.New(rand.NewPCG(seed, 0))
		writes = nil
		for number := range 3000 {
			key, value := drawRandomWrite(random, []int{1000, 1000, 10, 40}[number/750])
			writes = append(writes, expectedWrite{key: prefix + key, value: value}.build())
			writes[number].ReturnsState = true
		}
		f.awaitExtraConnections()
		outcomes[index] = f.applyInGroups(writes, []int{minBatchWrites - 1, len(writes)}[index])
	}
	lastVersions := map[string]keyspace.Version{}
	for index, single := range outcomes[0] {
		batched, key := outcomes[1][index], string(writes[index].Key)
		if batched.Status != single.Status || batched.IsRewritten != single.IsRewritten || string(batched.RewrittenValue) != string(single.RewrittenValue) ||
			batched.Status == wire.WriteSequenced && batched.Version <= lastVersions[key] {
			t.Fatalf("seed %d: write %d of %q to %s has the outcome %+v, expected one like %+v above version %d", seed, index, writes[index].Value, key, batched, single, lastVersions[key])
		}
		lastVersions[key] = max(lastVersions[key], batched.Version)
	}
	for _, table := range []string{"seller", "offer", "stock"} {
		const query = "SELECT string_agg(t::text, ' ' ORDER BY t::text) FROM %s_%s t"
		if single, batched := f.execute(fmt.Sprintf(query, "single", table)), f.execute(fmt.Sprintf(query, "batched", table)); single != batched {
			t.Errorf("seed %d: the rows of %s are %s, expected %s", seed, table, batched, single)
		}
	}
	if count := f.getBatchedCount(); count < len(writes)/3 {
		t.Errorf("seed %d: %d writes were batched, expected at least %d", seed, count, len(writes)/3)
	}
}

// A batch runs the second write of a row after all first ones, and each family's writes together.
func TestBatchPublishesItsWritesInTheirOrder(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable, config.PostgresTable{Keys: "product:<id>", Table: "products", Columns: []string{"price"}, Writes: config.WritesUpdate})
	f.expectValue("price:{1}", "1.00")
	f.expectValue("product:1", `{"price":1.00}`)
	// Each write also changes its row's key in the other family.
	writes := slices.Concat([]origin.Write{
		{Key: []byte("price:{1}"), Value: []byte("11")}, {Key: []byte("product:1"), Value: []byte(`{"price":12}`)}, {Key: []byte("price:{1}"), Value: []byte("13")},
		{Key: []byte("price:{2}"), Value: []byte("21")}, {Key: []byte("product:2"), Value: []byte(`{"price":22}`)}, {Key: []byte("product:3"), Value: []byte(`{"price":31}`)},
	}, buildSets("price:{%d}", 4, minBatchWrites))
	outcomes := f.applyInGroups(writes, len(writes))
	f.expectStatuses(outcomes, nil)
	f.expectRisingVersions(outcomes)
	for key, value := range map[string]string{"price:{1}": "13.00", "product:1": `{"price":13.00}`, "price:{2}": "22.00", "product:2": `{"price":22.00}`} {
		f.expectValue(key, value)
	}
}

func TestBatchKeepsTheOrderOfConstraints(t *testing.T) {
	f := startFleet(t, fmt.Sprintf(prefixedSchema, "shop")+"UPDATE shop_seller SET code = 'a' WHERE id = 2",
		config.PostgresTable{Keys: "name:<id>", Table: "shop_seller", ValueColumn: "name", Writes: config.WritesAll},
		config.PostgresTable{Keys: "code:<id>", Table: "shop_seller", ValueColumn: "code", Writes: config.WritesAll},
		config.PostgresTable{Keys: "price:<seller_id>:<sku>", Table: "shop_offer", ValueColumn: "price", Writes: config.WritesAll})
	for _, key := range []string{"name:1", "code:1", "price:1:s1"} {
		f.submitUntilAccepted(frontend.Request{Key: []byte(key)})
	}
	// Each failing write would succeed after the next one, which a batch would run first.
	for _, pair := range [][2]expectedWrite{{{key: "code:1", value: "A"}, {key: "code:2", value: "b"}}, {{key: "price:100:s1", value: "1"}, {key: "name:100", value: "new"}}} {
		writes := append(buildSets("name:%d", 1, 1), buildSets("name:%d", 3, minBatchWrites)...)
		f.expectStatuses(f.applyInGroups(append(writes, pair[0].build(), pair[1].build()), maxBatchWrites), map[int]wire.WriteStatus{len(writes): wire.WriteInvalid})
	}
}

func TestBatchChecksForANewTriggerAndDefinition(t *testing.T) {
	f := startFleet(t, productsSchema+`; CREATE TABLE audit (number serial, id bigint, transaction_id xid8);
		CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (DEFAULT, NEW.id, pg_current_xact_id()); RETURN NEW; END'`, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.expectStatuses(f.applyInGroups(buildSets("price:{%d}", 91, 20), maxBatchWrites), nil)
	if count := f.execute("SELECT count(DISTINCT xmin::text) FROM products WHERE id > 90"); count != "1" {
		t.Errorf("10 updates and 10 inserts took %s transactions, expected 1", count)
	}
	f.execute("CREATE TRIGGER record_change AFTER UPDATE ON products FOR EACH ROW EXECUTE FUNCTION record_change()")
	f.expectStatuses(f.applyInGroups(append(buildSets("price:{%d}", 1, 5), buildSets("price:{%d}", 4, 5)...), maxBatchWrites), nil)
	const expected = "1 2 3 4 5 4 5 6 7 8 in 10"
	if audit := f.execute("SELECT string_agg(id::text, ' ' ORDER BY number) || ' in ' || count(DISTINCT transaction_id) FROM audit"); audit != expected {
		t.Errorf("the trigger saw the rows %s transactions, expected %s", audit, expected)
	}

	f.execute("DROP TRIGGER record_change ON products")
	f.waitUntil("writes are batched again", func() bool {
		earlierCount := f.getBatchedCount()
		f.requireNoError(f.connector.session.Load().writer.replaceConnection())
		f.applyInGroups(buildSets("price:{%d}", 1, 20), maxBatchWrites)
		return f.getBatchedCount() > earlierCount
	})
	resume := f.pauseBackend("backend_type = 'walsender'") // The origin keeps its mapping.
	f.execute("ALTER TABLE products RENAME price TO old_price; ALTER TABLE products ADD price numeric(10, 2)")
	await := f.backend.ApplyWrites(buildSets("price:{%d}", 1, 20))
	resume()
	if await(); f.execute("SELECT count(price) FROM products") != "0" {
		t.Error("a batch wrote to another column than the mapped one")
	}
}

func TestLockedRowOfABatchFailsAlone(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.executeOn(f.connect(), "BEGIN; SELECT id FROM products WHERE id = 40 FOR UPDATE")
	f.expectStatuses(f.applyInGroups(append(buildSets("price:{%d}", 1, 200), buildSets("price:{%d}", 1, 200)...), maxBatchWrites), map[int]wire.WriteStatus{39: wire.WriteRefused, 239: wire.WriteRefused})
}

func TestWritesThatNeedTheirOwnTransactionsAreAllAnswered(t *testing.T) {
	// With a trigger, each write has its own transaction.
	f := startFleet(t, productsSchema+"; CREATE TRIGGER unbatched BEFORE UPDATE ON products FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()", priceTable)
	f.expectValue("price:{1}", "1.00")
	const count = origin.MinTakenWrites + 50
	results, requests := make(chan frontend.Result, count), make([]*frontend.Request, count)
	f.waitUntil("no write is refused or unknown", func() bool {
		for index := range requests {
			requests[index] = &frontend.Request{
				Operation: frontend.OperationSet, Key: []byte("price:{1}"), Value: fmt.Append(nil, index), ReceivedAt: clock.Now(),
				Done: func(result frontend.Result) { results <- result },
			}
		}
		f.node.Submit(requests...)
		versions := map[keyspace.Version]bool{}
		for range count {
			versions[(<-results).Version] = true
		}
		return len(versions) == count && !versions[0]
	})
	f.expectValue("price:{1}", fmt.Sprint(count-1, ".00"))
	if batchedCount := f.getBatchedCount(); batchedCount != 0 {
		t.Fatalf("%d writes were batched, expected none", batchedCount)
	}
}

// Each takes further round trips, so a busy machine may refuse some. Only those are sent again, and none may be left unanswered.
func TestConditionalWritesBeyondOneGroupAreAllAnswered(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.useDefaultTimeouts()
	const count = origin.MinTakenWrites + 50
	var last frontend.Result
	var lastValue, pendingCount int
	f.waitUntil("every write is acknowledged, and none is unknown", func() bool {
		pendingCount = cmp.Or(pendingCount, count)
		results, requests := make([]chan frontend.Result, pendingCount), make([]*frontend.Request, pendingCount)
		for index := range requests {
			results[index] = make(chan frontend.Result, 1)
			requests[index] = &frontend.Request{
				Operation: frontend.OperationSet, Key: []byte("price:{1}"), Value: fmt.Append(nil, index), Condition: ifPresent, ReceivedAt: clock.Now(),
				Done: func(result frontend.Result) { results[index] <- result },
			}
		}
		f.node.Submit(requests...)
		hasUnknown := false
		for index := range results {
			switch result := <-results[index]; {
			case result.Status == frontend.StatusOK && result.Version > last.Version:
				last, lastValue = result, index
				pendingCount--
			case result.Status == frontend.StatusUnknown:
				hasUnknown = true
			case result.Status != frontend.StatusRefused:
				t.Fatalf("write %d has the result %+v, expected a refusal or a version above %d", index, result, last.Version)
			}
		}
		if hasUnknown {
			pendingCount = count
		}
		return pendingCount == 0
	})
	if read := f.expectValue("price:{1}", fmt.Sprint(lastValue, ".00")); read.Version != last.Version {
		t.Fatalf("version is %d, expected the last acknowledged %d", read.Version, last.Version)
	}
}

func TestLargeBatchKeepsAVersionForEachWrite(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.setSpillBytes(1000)
	f.expectStatuses(f.applyInGroups(append(buildSets("price:{%d}", 1, 50), origin.Write{Key: []byte("price:{50}"), Value: []byte("7")}), maxBatchWrites), nil)
	f.expectValue("price:{50}", "7.00")
}

func TestParallelBatchesCommitInTheOrderOfTheirWrites(t *testing.T) {
	f := startFleet(t, productsSchema+"; INSERT INTO products SELECT generate_series(101, 4000), 0", priceTable)
	f.expectValue("price:{1}", "1.00")
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	// Each group changes hot rows and new ones throughout, and every other has one invalid write.
	for round := range 5 {
		writes := make([]origin.Write, 4*minParallelWrites)
		for index := range writes {
			id := []int{1 + random.IntN(50), 1 + random.IntN(4000), 4001 + round*100 + random.IntN(100)}[random.IntN(3)]
			writes[index] = origin.Write{Key: fmt.Appendf(nil, "price:{%d}", id), Value: fmt.Append(nil, index)}
		}
		exceptions := map[int]wire.WriteStatus{}
		if invalidIndex := random.IntN(len(writes)); round%2 == 1 {
			writes[invalidIndex].Value, exceptions[invalidIndex] = []byte("text"), wire.WriteInvalid
		}
		f.awaitExtraConnections()
		outcomes := f.applyInGroups(writes, len(writes))
		f.expectStatuses(outcomes, exceptions)
		f.expectRisingVersions(outcomes)
		lastIndexes := map[string]int{}
		for index, outcome := range outcomes {
			if outcome.Status == wire.WriteSequenced {
				lastIndexes[string(writes[index].Key)] = index
			}
		}
		for key, index := range lastIndexes {
			if id := strings.Trim(key, "price:{}"); len(id) <= 2 && f.execute("SELECT price::int FROM products WHERE id = "+id) != fmt.Sprint(index) {
				t.Fatalf("%s does not have the value of write %d, which is its last", key, index)
			}
		}
	}
}

func TestBatchesBehindAWaitForAStandbyReleaseTheirRowsAndKeepTheirDeadlines(t *testing.T) {
	f := startFleet(t, productsSchema+"; INSERT INTO products SELECT generate_series(101, 2000), 0", priceTable)
	f.expectValue("price:{1}", "1.00")
	f.requireMissingStandby()
	f.awaitExtraConnections()
	session, writes, deadline := f.connector.session.Load(), buildSets("price:{%d}", 101, 4*minParallelWrites), clock.Now().Add(4*time.Second)
	for index := range writes {
		writes[index].Deadline = deadline
	}
	writes[0].Deadline = deadline.Add(time.Hour) // The group then postpones no batch, so only the server can refuse them.
	outcomes := make(chan []origin.Outcome)
	go func() { outcomes <- f.applyInGroups(writes, len(writes)) }()
	f.waitUntil("a batch waits for the standby", func() bool {
		return f.execute("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") != "0"
	})
	f.execute(fmt.Sprint("SET synchronous_commit = local; SET lock_timeout = '1min'; UPDATE products SET name = 'released' WHERE id = ", 100+len(writes)))
	f.waitUntil("the deadline has passed", func() bool { return clock.Now() > deadline })
	const appliedQuery = "SELECT count(*) FROM products WHERE id > 100 AND price = id"
	f.expectQueryResult(appliedQuery, "0")
	f.alterSystem("synchronous_standby_names = ''")
	statusCounts := map[wire.WriteStatus]int{}
	for _, outcome := range <-outcomes {
		statusCounts[outcome.Status]++
	}
	if statusCounts[wire.WriteRefused] == 0 || statusCounts[wire.WriteRefused]+statusCounts[wire.WriteSequenced] != len(writes) || f.connector.session.Load() != session {
		t.Errorf("counts by status are %v, expected the first batch to be sequenced and the others refused, in one session", statusCounts)
	}
	f.expectQueryResult(appliedQuery, fmt.Sprint(statusCounts[wire.WriteSequenced]))
}

// The planner scans a table that it knows to be empty first, and so never evaluates the other side of the join.
func TestBatchFillsAnAnalyzedEmptyTable(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (id int PRIMARY KEY, value text); ANALYZE items", writableItemTable)
	f.expectValue("item:1", absent)
	writes := append(buildSets("item:%d", 1, 20), origin.Write{Key: []byte("item:5"), Value: []byte("second")})
	f.expectStatuses(f.backend.ApplyWrites(writes)(), nil)
	if f.expectValue("item:5", "second"); f.getBatchedCount() != len(writes) {
		t.Errorf("%d writes were batched, expected %d", f.getBatchedCount(), len(writes))
	}
}

// The function of a constraint can change other rows, although a batch runs no trigger.
func TestBatchPublishesNoUncommittedStateOfAnotherRow(t *testing.T) {
	t.Parallel()
	const change = "UPDATE products SET price = -1 WHERE id = 1"
	for name, test := range map[string]struct {
		body        string
		recordCount int
	}{
		"overwritten": {change + "; UPDATE products SET price = 1 WHERE id = 1", minBatchWrites + 2},
		// The server streams the change before its rollback, because the message exceeds logical_decoding_work_mem.
		"rolled back": {change + `; PERFORM pg_logical_emit_message(true, 'test', repeat('x', 5000000)) WHERE NOT EXISTS (SELECT FROM items);
			RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL`, minBatchWrites + 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema+`;
				CREATE FUNCTION change_product() RETURNS int LANGUAGE plpgsql AS $$BEGIN BEGIN `+test.body+`; END; RETURN 0; END$$;
				CREATE TABLE items (id int PRIMARY KEY, value text CHECK (change_product() = 0))`, priceTable, writableItemTable)
			f.expectValue("price:{1}", "1.00")
			f.expectValue("item:1", absent)
			// A WAL sender that has to read a catalog notices the rollback, and skips the change.
			f.execute("UPDATE products SET price = 20 WHERE id = 2")
			f.expectStatuses(f.backend.ApplyWrites(buildSets("item:%d", 1, minBatchWrites))(), nil)
			if f.expectValue("price:{1}", "1.00"); f.getBatchedCount() != minBatchWrites {
				t.Errorf("%d writes were batched, expected %d", f.getBatchedCount(), minBatchWrites)
			}
			f.expectRecordCount(test.recordCount)
		})
	}
}

func TestDefaultOfAnInsertSeesTheEarlierWritesOfItsGroup(t *testing.T) {
	t.Parallel()
	for name, column := range map[string]string{"column": "numeric DEFAULT get_price()", "domain": "current_price", "operator": "numeric DEFAULT ### 1"} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema+`;
				CREATE FUNCTION get_price() RETURNS numeric STABLE LANGUAGE sql AS 'SELECT price FROM products WHERE id = 1';
				CREATE FUNCTION get_price_of(int) RETURNS numeric STABLE LANGUAGE sql AS 'SELECT price FROM products WHERE id = $1';
				CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = get_price_of);
				CREATE DOMAIN current_price AS numeric DEFAULT get_price();
				CREATE TABLE items (id int PRIMARY KEY, value text, price `+column+")", priceTable, writableItemTable)
			f.expectValue("price:{1}", "1.00")
			f.expectValue("item:1", absent)
			writes := slices.Concat(buildSets("item:%d", 1, 1), []origin.Write{{Key: []byte("price:{1}"), Value: []byte("2")}}, buildSets("item:%d", 2, minBatchWrites))
			f.expectStatuses(f.applyInGroups(writes, len(writes)), nil)
			f.expectQueryResult("SELECT string_agg(price::text, ' ' ORDER BY id) FROM items WHERE id <= 2", "1.00 2.00")
			batchedCount := f.getBatchedCount()
			if f.expectStatuses(f.applyInGroups(writes, len(writes)), nil); f.getBatchedCount() != batchedCount+len(writes) {
				t.Errorf("%d updates were batched, expected %d", f.getBatchedCount()-batchedCount, len(writes))
			}
		})
	}
}
