package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/clock"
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
	reader, err := newSenderReader(ctx, conn)
	if err != nil {
		return err
	}
	known := &lineageStore{current: lineage{followed: s.primary.serverIdentity, standbys: s.standbys}}
	monitor := newStandbyMonitor(c, s.primary, known, func() *standbyPolicy { return policy }, func() {})
	ctx, cancel := context.WithCancel(ctx)
	probeResults := make(chan error, 1)
	go func() { probeResults <- monitor.runProbes(ctx) }()
	err = monitor.pollMessages(ctx, reader)
	cancel()
	if probeErr := <-probeResults; !errors.Is(probeErr, context.Canceled) {
		return probeErr
	}
	s.standbys = known.current.standbys
	return err
}

// pollMessages stands in for a session's markers. It commits messages until the first is acknowledged.
func (m *standbyMonitor) pollMessages(ctx context.Context, reader *senderReader) error {
	var firstLSN pglogrepl.LSN
	for deadline := time.Now().Add(probeAcknowledgementTimeout); time.Now().Before(deadline); {
		var message struct{ LSN pglogrepl.LSN }
		if err := queryObject(ctx, reader.conn, &message, "SELECT pg_logical_emit_message(true, 'lodestar', 'create-log') - '0/0' AS lsn"); err != nil {
			return err
		}
		firstLSN = cmp.Or(firstLSN, message.LSN)
		if err := clock.Sleep(ctx, rediscoveryInterval); err != nil {
			return err
		}
		listing, err := reader.readListing(ctx)
		if err == nil {
			_, _, err = m.applyListing(listing)
		}
		if err != nil || m.acknowledgedLSN >= firstLSN {
			return err
		}
	}
	return fmt.Errorf("%w\nrepair it, or make sure that it is not promoted, remove it from url and add its name to unpromotable_standbys", cmp.Or(m.describeMissing(), errMissingStandby))
}
