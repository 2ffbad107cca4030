package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
)

// probeAcknowledgementTimeout leaves time for a login to each host of url.
const probeAcknowledgementTimeout = 5 * time.Second

// AwaitStandbys returns nil once every promotable standby has flushed the earlier commits of the probed primary. It follows LoadAnchor.
func (s *ServerProbe) AwaitStandbys(ctx context.Context, c *config.Postgres) error {
	if c.IsFenced() {
		return nil
	}
	policy, err := newStandbyPolicy(c)
	if err != nil {
		return err
	}
	conn, err := connect(ctx, c, c.URL, setupApplicationName, markerSettings, s.primary.endpoint.restrictOptions, requirePrimary)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	if reached := queryIdentity(ctx, conn, s.primary.endpoint); reached.serverIdentity != s.primary.serverIdentity {
		return cmp.Or(reached.err, errOtherServer)
	}
	// No origin runs that could withdraw a host, so its removal from url states the same.
	s.standbys.hosts = slices.DeleteFunc(s.standbys.hosts, func(host listedHost) bool { return !slices.Contains(policy.listAddresses(), host.address) })
	known := &lineageStore{current: lineage{followed: s.primary.serverIdentity, standbys: s.standbys}}
	err = newStandbyMonitor(c, s.primary, known, func() *standbyPolicy { return policy }, func() {}).awaitMessage(ctx, conn)
	s.standbys = known.current.standbys
	return err
}

// awaitMessage stands in for a session. It commits a message on conn, and runs the monitor until that is acknowledged.
func (m *standbyMonitor) awaitMessage(ctx context.Context, conn *pgconn.PgConn) error {
	var message struct{ LSN pglogrepl.LSN }
	if err := queryObject(ctx, conn, &message, "SELECT pg_logical_emit_message(true, 'lodestar', 'create-log') - '0/0' AS lsn"); err != nil {
		return err
	}
	reader, err := newSenderReader(ctx, conn)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	runResults := make(chan error, 1)
	go func() {
		runResults <- m.run(ctx, reader)
		cancel()
	}()
	awaitErr := m.awaitLSN(ctx, message.LSN, time.Now().Add(probeAcknowledgementTimeout))
	isRunning := ctx.Err() == nil
	cancel()
	if runErr := <-runResults; !isRunning || errors.Is(runErr, errSuperseded) {
		return runErr
	}
	if awaitErr != nil {
		return fmt.Errorf("%w\nrepair it, or make sure that it is not promoted, remove it from url and add its name to unpromotable_standbys", cmp.Or(m.describeMissing(), errMissingStandby))
	}
	return nil
}
