package pgmodel

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/verify/localcluster"
)

// ownerRole owns the shop's tables. Like a managed service's administrator, it is no superuser.
const ownerRole = "platform"

// shop is a marketplace's database, fleet and clients.
type shop struct {
	shopSize
	shopVariant
	t                 *testing.T
	primary, standby  *postgrestest.Server
	fleet             *fleet
	databaseAddresses []string
	mappings          []map[string]any
	history           shopHistory
	tokens            tokenSource
	// shoppers maps each redis-py process to the name of its gateway.
	shoppers map[*localcluster.Process]string
	sellers  sync.WaitGroup
	// sellerContext ends when the sellers must send no further update.
	sellerContext context.Context
	cancelSellers context.CancelFunc
}

func findPython(t *testing.T) string {
	path := cmp.Or(os.Getenv("LODESTAR_PYTHON"), "python3")
	if exec.CommandContext(t.Context(), path, "-c", "import redis").Run() != nil {
		t.Skipf("%s has no module redis; set LODESTAR_PYTHON", path)
	}
	return path
}

// startDatabase does what a managed service would. Nothing else uses the superuser, except to promote the standby.
func (s *shop) startDatabase() {
	s.primary = postgrestest.StartAtLeastForTest(s.t, minSlotCopyVersion, append([]string{"max_slot_wal_keep_size = 10GB"}, s.serverSettings...)...)
	s.addToURL(s.primary)
	_, err := runQuery(s.t.Context(), s.primary, "CREATE ROLE "+ownerRole+" LOGIN CREATEROLE REPLICATION", "ALTER DATABASE postgres OWNER TO "+ownerRole,
		"GRANT pg_read_all_stats TO "+ownerRole+" WITH ADMIN OPTION")
	requireNoError(s.t, err)
	s.runSQL(fmt.Sprintf(shopDDL, s.productCount))
	_, err = runQuery(s.t.Context(), s.primary, "SELECT pg_create_physical_replication_slot('standby', true)")
	requireNoError(s.t, err)
	s.standby, err = s.primary.StartStandby("listen_addresses = ''", "primary_slot_name = 'standby'", "hot_standby_feedback = on", "sync_replication_slots = on")
	requireNoError(s.t, err)
	s.t.Cleanup(func() { requireNoError(s.t, s.standby.Close()) })
	s.addToURL(s.standby)
}

func (s *shop) addToURL(server *postgrestest.Server) {
	if s.usesUnixSocket {
		s.databaseAddresses = append(s.databaseAddresses, filepath.Dir(server.GetDataDirectory()))
		return
	}
	ports, releasePorts, err := localcluster.ReservePorts(1, s.t.TempDir())
	requireNoError(s.t, err)
	s.t.Cleanup(releasePorts)
	requireNoError(s.t, server.ListenOnLoopback(ports[0]))
	s.databaseAddresses = append(s.databaseAddresses, fmt.Sprint(loopbackHost, ":", ports[0]))
}

// getURL lists both servers.
func (s *shop) getURL(role string) string {
	if s.usesUnixSocket {
		return "postgres:///postgres?" + url.Values{"host": {strings.Join(s.databaseAddresses, ",")}, "user": {role}, "target_session_attrs": {"read-write"}}.Encode()
	}
	return "postgres://" + role + "@" + strings.Join(s.databaseAddresses, ",") + "/postgres?sslmode=disable&target_session_attrs=read-write"
}

func (s *shop) connectAsOwner() *pgconn.PgConn {
	conn, err := pgconn.Connect(s.t.Context(), s.getURL(ownerRole))
	requireNoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close(context.Background()) }) // The server may have stopped.
	return conn
}

func (s *shop) runOnConnection(conn *pgconn.PgConn, queries ...string) {
	for _, query := range queries {
		if _, err := queryText(s.t.Context(), conn, query); err != nil {
			s.t.Fatalf("%s: %v", query, err)
		}
	}
}

func (s *shop) runSQL(queries ...string) { s.runOnConnection(s.connectAsOwner(), queries...) }

func (s *shop) runCommand(arguments ...string) {
	requireNoError(s.t, s.fleet.runCommand(s.t.Context(), arguments...))
}

func (s *shop) warmFleet(familyNames ...string) {
	s.runCommand(append([]string{"warm", "--rows-per-second=200000"}, familyNames...)...)
}

// addMappings edits the config file, and prepares the database for it.
func (s *shop) addMappings(families ...*shopFamily) {
	for _, f := range families {
		s.mappings = append(s.mappings, f.mapping)
	}
	requireNoError(s.t, s.fleet.writeConfig(s.mappings))
	s.runCommand("postgres-setup", "--apply", "--admin-url", s.getURL(ownerRole))
}

func (s *shop) startFleet(families ...*shopFamily) {
	directory, err := os.MkdirTemp("", "pgmodel-shop-") // A failure keeps its logs.
	requireNoError(s.t, err)
	s.fleet, err = newFleet(findExecutable(s.t), directory, s.layout)
	requireNoError(s.t, err)
	s.t.Cleanup(func() {
		requireNoError(s.t, s.fleet.close(context.Background()))
		if s.t.Failed() {
			s.t.Log("logs are in", directory)
			return
		}
		requireNoError(s.t, os.RemoveAll(directory))
	})
	s.fleet.postgresSettings["url"] = s.getURL("lodestar")
	s.addMappings(families...)
	s.runCommand("init")
	requireNoError(s.t, s.fleet.startProcesses(s.fleet.processes...))
	s.waitUntilReadable(productFamily)
}

// waitUntilReadable waits until every gateway answers STRICT reads of f, which need the database.
func (s *shop) waitUntilReadable(f *shopFamily) {
	const probedKeyCount = 64
	var keys []string
	for index := range probedKeyCount {
		keys = append(keys, fmt.Sprintf(f.getKeyFormat(f.qualifiers[0]), index+1))
	}
	c := newClient(s.fleet, &oracle{}, nil)
	defer c.close()
	for _, server := range c.servers {
		requireNoError(s.t, retryUntilTimeout(s.t.Context(), recoveryTimeout, func() error { return c.readKeys(s.t.Context(), server, keys, true) }))
	}
}

// startShoppers starts redis-py at each gateway, alternately as a cluster client and a standalone one.
func (s *shop) startShoppers(python string) {
	s.shoppers = map[*localcluster.Process]string{}
	familiesPerShopper := 1
	if s.sharesShoppers {
		familiesPerShopper = len(shopFamilies)
	}
	for index, gateway := range s.fleet.gateways {
		mode := []string{"cluster", "standalone"}[index%2]
		for families := range slices.Chunk(shopFamilies, familiesPerShopper) {
			s.startShopper(families, gateway.Name, python, "-B", "testdata/shopper.py", gateway.RESPAddr, mode,
				strconv.Itoa(s.productCount), strconv.Itoa(s.productsPerSecond/s.productsPerPage), strconv.Itoa(s.productsPerPage))
		}
	}
	for shopper := range s.shoppers {
		requireNoError(s.t, retryUntilTimeout(s.t.Context(), recoveryTimeout, func() error {
			if info, err := os.Stat(shopper.LogFile); err != nil || info.Size() > 0 {
				return err
			}
			return fmt.Errorf("%s has read no page", shopper.Name)
		}))
	}
}

func (s *shop) startShopper(families []*shopFamily, gatewayName string, argv ...string) {
	for _, f := range families {
		for _, qualifier := range f.qualifiers {
			argv = append(argv, f.getKeyFormat(qualifier))
		}
	}
	name := "shopper-" + families[0].name + "-" + gatewayName
	shopper := &localcluster.Process{Name: name, Argv: argv, LogFile: filepath.Join(s.fleet.directory, name+".jsonl"), Environment: []string{"PYTHONPATH=../../../examples/python"}}
	requireNoError(s.t, shopper.Start())
	s.shoppers[shopper] = gatewayName
	s.t.Cleanup(func() { requireNoError(s.t, killProcesses(context.Background(), shopper)) })
}

// startSeller updates the family's rows in SQL, with the shoppers' distribution of products.
func (s *shop) startSeller(f *shopFamily) {
	conn := s.connectAsOwner()
	runUpdate := func(update string) error {
		if conn.IsClosed() {
			replacement, err := pgconn.Connect(s.t.Context(), s.getURL(ownerRole))
			if err != nil {
				return err
			}
			conn = replacement
		}
		_, err := queryText(s.t.Context(), conn, update)
		return err
	}
	s.t.Cleanup(s.sellers.Wait)
	s.sellers.Go(func() {
		for clock.Sleep(s.sellerContext, time.Second/time.Duration(s.updatesPerSecond)) == nil {
			productID := int(math.Pow(float64(s.productCount), rand.Float64()))
			qualifier := f.qualifiers[rand.IntN(len(f.qualifiers))]
			number := s.tokens.takeToken()
			update := fmt.Sprintf(f.updateFormat, number, productID, qualifier)
			sentAt := time.Now()
			if err := retryUntilTimeout(s.t.Context(), recoveryTimeout, func() error { return runUpdate(update) }); err != nil {
				s.t.Errorf("%s: %v", update, err)
				return
			}
			s.history.recordUpdate(fmt.Sprintf(f.getKeyFormat(qualifier), productID), fmt.Sprintf(f.valueFormat, number), sentAt)
		}
	})
}

func (s *shop) stopClients() {
	for shopper := range s.shoppers {
		requireNoError(s.t, shopper.Stop(s.t.Context()))
	}
	s.cancelSellers()
	s.sellers.Wait()
}
