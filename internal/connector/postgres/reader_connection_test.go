package postgres

import (
	"fmt"
	"strings"
	"testing"
)

const walSenderQuery = "SELECT active_pid FROM pg_replication_slots"

func TestLostReadConnectionKeepsTheStream(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"idle", "used"} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, productsSchema)
			f.config.ReadConnections = 1
			f.start(priceTable).expectValue("price:{1}", "1.00")
			initial, senderID := f.connector.session.Load(), f.execute(walSenderQuery)
			lostAt := f.execute(fmt.Sprintf("SELECT now(), pg_terminate_backend(%d, 60000)", initial.readers[0].(*reader).catalog.conn.PID()))
			if name == "idle" {
				f.waitUntil("a new connection has run a keepalive", func() bool {
					return f.execute("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'lodestar lodestar' AND query ~ 'keepalive' AND backend_start > '"+lostAt+"'") != "0"
				})
			}
			f.expectValue("price:{2}", "2.00")
			if current := f.execute(walSenderQuery); current != senderID || f.connector.session.Load() != initial {
				t.Errorf("the WAL sender is process %s, expected %s and the same session", current, senderID)
			}
		})
	}
}

// openExtraReader returns a reader of the origin's session that the core does not use.
func (f *testFleet) openExtraReader() *reader {
	f.expectValue("price:{1}", "1.00")
	s := f.connector.session.Load()
	conn, err := s.openConnection(s.getApplicationName(), readSettings)
	f.requireNoError(err)
	opened, err := s.newReader(conn)
	f.requireNoError(err)
	return &opened
}

// The network can lose a connection while its query runs, and the query's permits are released after the replacement.
func TestReplacedReadConnectionHasNoBackend(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	r := f.openExtraReader()
	lost := r.catalog.conn
	defer closeConnection(lost)
	f.waitUntil("the connection is replaced", func() bool { return r.replaceConnection() == nil })
	if count := f.execute(fmt.Sprint("SELECT count(*) FROM pg_stat_activity WHERE pid = ", lost.PID())); count != "0" {
		t.Errorf("the lost connection has %s backends, expected 0", count)
	}
}

func TestReadConnectionIsNotReplacedUnderAnotherMonetaryLocale(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	r := f.openExtraReader()
	r.backend.MonetaryLocale = "earlier"
	if err := r.replaceConnection(); !strings.Contains(fmt.Sprint(err), "lc_monetary") {
		t.Errorf("replaceConnection = %v, expected an error that names lc_monetary", err)
	}
}
