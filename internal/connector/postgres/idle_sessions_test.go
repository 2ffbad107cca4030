package postgres

import (
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
)

func TestIdleFencedReplicasOpenNoSession(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.config.Failover = config.FailoverFenced
	f.startReplicas()
	conn := f.connect()
	f.waitUntil("the inactive replica has run a keepalive", func() bool {
		return f.executeOn(conn, "SELECT bool_or(query ~ 'keepalive') FROM pg_stat_activity WHERE application_name = 'lodestar-replica1 lodestar'") == "t"
	})
	const sessionsQuery = "SELECT sessions FROM pg_stat_database WHERE datname = 'postgres'"
	f.expectProgressFor(cdc.KeepaliveInterval + time.Second) // Backends report their statistics late.
	before := f.executeOn(conn, sessionsQuery)
	f.expectProgressFor(2*cdc.KeepaliveInterval + time.Second)
	if after := f.executeOn(conn, sessionsQuery); after != before {
		t.Fatalf("the session count rose from %s to %s, expected no change", before, after)
	}
}
