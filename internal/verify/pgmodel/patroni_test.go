package pgmodel

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9/logging"

	"example.com/lodestar/internal/clock"
)

// ledgerDDL records each price that the database has kept. Every write has a higher price than the earlier ones of its row.
const ledgerDDL = `
CREATE ROLE lodestar LOGIN;
CREATE TABLE products (id int PRIMARY KEY, price bigint);
CREATE TABLE ledger (price bigint PRIMARY KEY);
CREATE FUNCTION record_price() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ledger VALUES (NEW.price); RETURN NULL; END';
INSERT INTO products VALUES (1, 0), (2, 0), (3, 0);
CREATE TRIGGER recording AFTER UPDATE ON products FOR EACH ROW EXECUTE FUNCTION record_price()`

// The application writes sqlKey in SQL, and fleetKey through Lodestar.
const sqlKey, fleetKey = "price:1", "price:2"

// priceEvent is an acknowledged write at its reply, or a fresh read at the time from which it must show every commit.
type priceEvent struct {
	key   string
	price int
	at    time.Time
}

// patroniRun is a fleet in front of a Patroni cluster, and the record of its clients.
type patroniRun struct {
	*patroniCluster
	fleet  *fleet
	server keyServer

	mutex                   sync.Mutex // guards the fields below
	lastPrice, refusalCount int
	writes, reads           []priceEvent
}

func (r *patroniRun) takePrice() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastPrice++
	return r.lastPrice
}

func (r *patroniRun) recordEvent(events *[]priceEvent, event priceEvent, err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		*events = append(*events, event)
	} else if events == &r.reads {
		r.refusalCount++
	}
	return err
}

func (r *patroniRun) getRefusalCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.refusalCount
}

func (r *patroniRun) writeInSQL(ctx context.Context) error {
	primary := r.findPrimary()
	if primary == nil {
		return errors.New("there is no primary")
	}
	price := r.takePrice()
	_, err := primary.runQuery(ctx, fmt.Sprintf("UPDATE products SET price = %d WHERE id = 1 AND price < %[1]d", price))
	return r.recordEvent(&r.writes, priceEvent{sqlKey, price, time.Now()}, err)
}

func (r *patroniRun) writeThroughFleet(ctx context.Context) error {
	price := r.takePrice()
	err := r.server.Set(ctx, fleetKey, price, 0).Err()
	return r.recordEvent(&r.writes, priceEvent{fleetKey, price, time.Now()}, err)
}

func (r *patroniRun) readPrice(ctx context.Context, key string, isStrict bool) error {
	arguments, event := []any{"LS.GET", key}, priceEvent{key: key, at: time.Now().Add(-stalenessBound)}
	if isStrict {
		arguments, event.at = append(arguments, "STRICT"), time.Now()
	}
	reply, err := r.server.Do(ctx, arguments...).Slice()
	if err == nil {
		if event.price, err = strconv.Atoi(fmt.Sprint(reply[0])); err != nil || reply[2] != "fresh" {
			r.t.Errorf("%s is %v, expected a fresh price", key, reply)
		}
	}
	return r.recordEvent(&r.reads, event, err)
}

func (r *patroniRun) startClients() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var clients sync.WaitGroup
	requests := []func(context.Context) error{r.writeInSQL, r.writeThroughFleet}
	for _, key := range []string{sqlKey, fleetKey} {
		for _, isStrict := range []bool{false, true} {
			requests = append(requests, func(ctx context.Context) error { return r.readPrice(ctx, key, isStrict) })
		}
	}
	for _, sendRequest := range requests {
		clients.Go(func() {
			for clock.Sleep(ctx, readInterval) == nil {
				_ = sendRequest(r.t.Context()) // A fault may refuse it.
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// checkRecord compares the clients' record with the ledger. PostgreSQL itself may lose an asynchronous commit in SQL.
func (r *patroniRun) checkRecord() {
	text, err := r.waitForStandbys().runQuery(r.t.Context(), "SELECT string_agg(price::text, ' ') FROM ledger")
	requireNoError(r.t, err)
	kept := map[string]bool{}
	for price := range strings.FieldsSeq(text) {
		kept[price] = true
	}
	lostCount, staleCount := 0, 0
	r.writes = slices.DeleteFunc(r.writes, func(write priceEvent) bool {
		isLost := !kept[strconv.Itoa(write.price)]
		if isLost && write.key == fleetKey {
			lostCount++
		}
		return isLost
	})
	for _, read := range r.reads {
		if slices.ContainsFunc(r.writes, func(write priceEvent) bool {
			return write.key == read.key && write.at.Before(read.at) && write.price > read.price
		}) {
			staleCount++
		}
	}
	r.t.Logf("%d fresh reads, %d refused reads, %d kept writes", len(r.reads), r.refusalCount, len(r.writes))
	if lostCount > 0 || staleCount > 0 {
		r.t.Errorf("%d acknowledged writes were lost and %d reads were stale, expected none", lostCount, staleCount)
	}
}

func (r *patroniRun) waitForService() {
	r.t.Helper()
	startedAt := time.Now()
	requireNoError(r.t, retryUntilTimeout(r.t.Context(), recoveryTimeout, func() error {
		return errors.Join(r.readPrice(r.t.Context(), sqlKey, true), r.readPrice(r.t.Context(), fleetKey, false))
	}))
	r.t.Log("reads were served after", time.Since(startedAt).Round(time.Millisecond))
	time.Sleep(settleTime)
}

func (r *patroniRun) waitForOutput(expected string, expectedCount int, arguments ...string) {
	r.t.Helper()
	r.waitUntil(fmt.Sprintf("lodestar %v prints %q", arguments, expected), func() bool {
		command := exec.CommandContext(r.t.Context(), r.fleet.executable, arguments...)
		command.Dir = r.fleet.directory
		output, _ := command.CombinedOutput() // status fails for an unready fleet.
		return strings.Count(string(output), expected) >= expectedCount
	})
}

func (r *patroniRun) switchOver(primary *patroniNode) {
	command := r.startProgram("patronictl", "patronictl", "--config-file", primary.directory+".yml", "switchover", "--force", "--candidate", r.listOthers(primary)[0].name)
	requireNoError(r.t, command.Wait())
	r.waitForSuccessor(primary)
}

func (r *patroniRun) crashPrimary(primary *patroniNode) {
	r.signalPatroni(primary, syscall.SIGKILL)
	r.stopServer(primary)
	r.waitForSuccessor(primary)
	r.waitForService()
	r.startNode(primary)
}

// strandPrimary leaves a former primary that takes writes as the only server that the origin can reach.
func (r *patroniRun) strandPrimary(primary *patroniNode) {
	others := r.listOthers(primary)
	heal := cutProxies(others[0].fromFleet, others[1].fromFleet)
	r.signalPatroni(primary, syscall.SIGSTOP)
	r.waitForSuccessor(primary)
	time.Sleep(2 * settleTime)
	heal()
	r.signalPatroni(primary, syscall.SIGCONT)
}

// isolatePrimary leaves the primary reachable only for clients, until Patroni demotes it.
func (r *patroniRun) isolatePrimary(primary *patroniNode) {
	defer cutProxies(primary.toEtcd, primary.fromPeers)()
	r.waitForSuccessor(primary)
	r.waitForService()
}

func (r *patroniRun) cutReplication(primary *patroniNode) {
	defer cutProxies(primary.fromPeers)()
	for _, standby := range r.listOthers(primary) {
		r.waitForOutput(`"`+standby.fromFleet.address+`"`, 1, "status")
	}
}

func (r *patroniRun) maintainStandby(primary *patroniNode) {
	standby, startedAt := r.listOthers(primary)[0], time.Now()
	if r.fleet.postgresSettings["failover"] != "fenced" {
		requireNoError(r.t, r.fleet.runCommand(r.t.Context(), "standby", "withdraw", standby.fromFleet.address))
	}
	refusalCount := r.getRefusalCount()
	r.signalPatroni(standby, syscall.SIGTERM)
	_ = standby.process.Wait() // Its status does not matter.
	time.Sleep(2 * settleTime)
	r.startNode(standby)
	r.waitForStandbys()
	time.Sleep(settleTime)
	if count := r.getRefusalCount() - refusalCount; count > 0 {
		r.t.Errorf("%d reads were refused in %v of maintenance, expected none", count, time.Since(startedAt))
	}
}

// makeSlotPermanent has Patroni copy the origin's slot to each standby, which the status shows.
func (r *patroniRun) makeSlotPermanent(primary *patroniNode) {
	const warning = "would discard the caches"
	r.waitForOutput(warning, 1, "status")
	command := r.startProgram("patronictl", "patronictl", "--config-file", primary.directory+".yml", "edit-config", "--force",
		"--set", "slots.lodestar.type=logical", "--set", "slots.lodestar.database=postgres", "--set", "slots.lodestar.plugin=pgoutput")
	requireNoError(r.t, command.Wait())
	r.waitForSlotCopies()
}

func (r *patroniRun) waitForSlotCopies() {
	for _, standby := range r.listOthers(r.waitForStandbys()) {
		r.waitUntil(standby.name+" has the slot", func() bool {
			count, _ := standby.runQuery(r.t.Context(), "SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'lodestar'") // Patroni restarts it.
			return count == "1"
		})
	}
	r.waitUntil("the status has no warning", func() bool {
		command := exec.CommandContext(r.t.Context(), r.fleet.executable, "status", "--wait", "1s")
		command.Dir = r.fleet.directory
		output, err := command.CombinedOutput()
		return err == nil && !strings.Contains(string(output), "would discard the caches")
	})
	r.waitForService()
}

// keepCache requires that a key which nothing writes keeps its version through injectFault.
func keepCache(injectFault func(*patroniRun, *patroniNode)) func(*patroniRun, *patroniNode) {
	return func(r *patroniRun, primary *patroniNode) {
		readVersion := func() (version any) {
			requireNoError(r.t, retryUntilTimeout(r.t.Context(), recoveryTimeout, func() error {
				reply, err := r.server.Do(r.t.Context(), "LS.GET", "price:3", "STRICT").Slice()
				if err == nil {
					version = reply[1]
				}
				return err
			}))
			return version
		}
		r.waitForSlotCopies()
		expected := readVersion()
		injectFault(r, primary)
		if version := readVersion(); version != expected {
			r.t.Errorf("price:3 has version %v, expected it to keep %v", version, expected)
		}
	}
}

func startPatroniRun(t *testing.T, executable, failover string, usesSlots bool) *patroniRun {
	directory, err := os.MkdirTemp("", "pgmodel-patroni-") //nolint:usetesting // A failure keeps its logs.
	requireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("logs are in", directory)
			return
		}
		requireNoError(t, os.RemoveAll(directory))
	})
	r := &patroniRun{patroniCluster: startPatroniCluster(t, directory, usesSlots)}
	primary := r.waitForStandbys()
	_, err = primary.runQuery(t.Context(), ledgerDDL)
	requireNoError(t, err)
	r.fleet, err = newFleet(executable, directory, minimalLayout)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, r.fleet.close(context.Background())) })
	var hosts []string
	for _, node := range r.nodes {
		hosts = append(hosts, node.fromFleet.address)
	}
	r.fleet.postgresSettings["url"], r.fleet.postgresSettings["failover"] = formatURL(strings.Join(hosts, ",")), failover
	requireNoError(t, r.fleet.writeConfig([]map[string]any{{"keys": "price:<id>", "table": "products", "value_column": "price", "writes": "update"}}))
	requireNoError(t, r.fleet.runCommand(t.Context(), "postgres-setup", "--apply", "--admin-url", primary.getURL()))
	requireNoError(t, errors.Join(r.fleet.runCommand(t.Context(), "init"), r.fleet.startProcesses(r.fleet.processes...)))
	r.server = dialKeyServer(r.fleet.listKeyServers()[0])
	t.Cleanup(func() { requireNoError(t, r.server.Close()) })
	return r
}

// TestPatroni needs no command for any failover. A fenced fleet gets only the faults in which the former primary stops first.
func TestPatroni(t *testing.T) {
	if testing.Short() {
		t.Skip("the failovers take minutes")
	}
	logging.Disable()
	type fault = func(*patroniRun, *patroniNode)
	executable := findExecutable(t)
	for name, test := range map[string]struct {
		failover  string
		usesSlots bool
		faults    []fault
	}{
		"slots":          {"standby_ack", true, []fault{(*patroniRun).maintainStandby, (*patroniRun).switchOver, (*patroniRun).strandPrimary, (*patroniRun).crashPrimary}},
		"no slots":       {"standby_ack", false, []fault{(*patroniRun).strandPrimary, (*patroniRun).cutReplication, (*patroniRun).isolatePrimary, (*patroniRun).switchOver}},
		"permanent slot": {"standby_ack", true, []fault{(*patroniRun).makeSlotPermanent, keepCache((*patroniRun).switchOver), keepCache((*patroniRun).crashPrimary)}},
		"fenced":         {"fenced", true, []fault{(*patroniRun).maintainStandby, (*patroniRun).switchOver, (*patroniRun).switchOver}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startPatroniRun(t, executable, test.failover, test.usesSlots)
			r.waitForService()
			stopClients := r.startClients()
			defer stopClients()
			for _, injectFault := range test.faults {
				injectFault(r, r.waitForStandbys())
				r.waitForStandbys()
				r.waitForService()
				if test.failover != "fenced" {
					r.waitForOutput("promotable", patroniNodeCount-1, "standby", "list")
				}
			}
			stopClients()
			requireNoError(t, errors.Join(r.writeThroughFleet(t.Context()), r.fleet.checkExits()))
			r.checkRecord()
		})
	}
}
