package postgres

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/knownissue"
)

// The server runs neither statement_timeout nor idle_in_transaction_session_timeout between a statement and its Sync.
func TestServerReleasesTheRowsOfAnIncompleteRequest(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.write("price:{1}", "2", frontend.StatusOK) // The session then terminates no other write connection.
	c, err := f.connector.session.Load().openWriteConnection()
	f.requireNoError(err)
	defer closeConnection(c.conn)
	pipeline := c.conn.StartPipeline(t.Context())
	pipeline.SendQueryParams("UPDATE products SET price = 3 WHERE id = 1", nil, nil, nil, nil)
	pipeline.SendFlushRequest()
	f.requireNoError(pipeline.Flush())
	_, err = pipeline.GetResults()
	f.requireNoError(err)
	hasTimeout, timeout := hasTransactionTimeout(c.conn), testTimeout
	if !hasTimeout {
		timeout = groupTimeout + time.Second
	}
	_, err = f.connect().Exec(t.Context(), fmt.Sprintf("SET lock_timeout = %d; UPDATE products SET price = 4 WHERE id = 1", timeout.Milliseconds())).ReadAll()
	if !hasTimeout && (err == nil || hasCode(err, codeLockNotAvailable)) {
		knownissue.ExpectFailure(t, err)
		return
	}
	f.requireNoError(err)
	f.expectValue("price:{1}", "4.00")
}

// A backend that is ended during that wait makes its commit visible without the standby.
func TestTimeoutOfATransactionEndsNoWaitForAStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.requireMissingStandby()
	f.write("price:{1}", "7", frontend.StatusUnknown)
	f.waitUntil("the commit has waited past the timeout", func() bool {
		f.expectQueryResult("SELECT price FROM products WHERE id = 1", "1.00")
		return f.execute(fmt.Sprintf("SELECT bool_or(wait_event = 'SyncRep' AND now() - xact_start > '%v s') FROM pg_stat_activity", groupTimeout.Seconds()+1)) == "t"
	})
	f.alterSystem("synchronous_standby_names = ''")
}

// A Unix socket ignores these settings, so pg_settings has their values only in reset_val.
func TestServerProbesTheHostOfAWriteConnection(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.write("price:{1}", "2", frontend.StatusOK)
	c, err := f.connector.session.Load().openWriteConnection()
	f.requireNoError(err)
	defer closeConnection(c.conn)
	const expected = "tcp_keepalives_count=3 tcp_keepalives_idle=3 tcp_keepalives_interval=3 tcp_user_timeout=12000"
	if settings := f.executeOn(c.conn, "SELECT string_agg(name || '=' || reset_val, ' ' ORDER BY name) FROM pg_settings WHERE name LIKE 'tcp%'"); settings != expected {
		t.Errorf("settings are %q, expected %q", settings, expected)
	}
}
