package postgres

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/cdc"
)

// A promoted standby continues the cursor if it has a copy of any replica's slot, and the WAL through the cursor's anchor.
// PostgreSQL 17 or Patroni maintains the first. The origin ensures the second, by saving no commit that such a standby lacks.

const (
	slotCopyPollInterval = 2 * time.Second
	// maxStandbyHold bounds the wait for a missing standby, during which the slot keeps WAL. It is twice Patroni's default ttl.
	maxStandbyHold = time.Minute
)

// formatSlotCopyQuery returns a query that is NULL on a primary. A replication connection takes no parameters, and a slot's name needs no escaping.
func formatSlotCopyQuery(slot string) string {
	return "SELECT CASE WHEN pg_is_in_recovery() THEN EXISTS (SELECT FROM " + strings.Replace(fleetSlotsView, "$1", "'"+slot+"'", 1) + " WHERE is_valid) END"
}

// slotCopies says which standbys of url had a usable slot when they last answered. It is safe for concurrent use.
type slotCopies struct {
	mutex  sync.Mutex // guards byHost
	byHost map[string]bool
}

// recordResult takes a result of formatSlotCopyQuery.
func (c *slotCopies) recordResult(host, result string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byHost == nil {
		c.byHost = map[string]bool{}
	}
	if c.byHost[host] = result == "t"; result == "" {
		delete(c.byHost, host)
	}
}

func (c *slotCopies) listHosts(hasCopy bool) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.byHost)), func(host string) bool { return c.byHost[host] != hasCopy })
}

// monitorSlotCopies starts a goroutine for each other host of url, unless the monitor of the standbys reads them.
func (s *session) monitorSlotCopies() {
	for _, host := range s.standbyPolicy.Load().hosts {
		if s.standbys == nil && host.formatHost() != s.server.endpoint.formatHost() {
			s.goroutines.Go(func() { s.pollSlotCopy(host) })
		}
	}
}

// pollSlotCopy ends at another address of the session's server, whose WAL senders the fleet's streams need.
func (s *session) pollSlotCopy(host endpoint) {
	reader := &hostReader{config: s.config, host: host, slotCopies: &s.slotCopies}
	defer reader.disconnect()
	for reader.readReport(s.ctx).serverIdentity != s.server.serverIdentity {
		if clock.Sleep(s.ctx, slotCopyPollInterval) != nil {
			return
		}
	}
}

// ListStandbysWithoutSlot implements cdc.Connector.
func (c *connector) ListStandbysWithoutSlot() []string {
	if s := c.session.Load(); s != nil {
		return s.slotCopies.listHosts(false)
	}
	return nil
}

// AwaitReplicated implements cdc.Stream. It delays no request by more than a standby's round trip, since each waits for a later marker there.
func (s *stream) AwaitReplicated(anchor cdc.Sequence) error {
	return s.session.awaitStandbys(pglogrepl.LSN(anchor) + 1) // The anchor is where its commit record starts.
}

func (s *session) awaitStandbys(lsn pglogrepl.LSN) error {
	// Until the first marker is saved, no standby is known to have the session's history.
	if s.standbys == nil || !s.hasContinuity || len(s.slotCopies.listHosts(true)) == 0 {
		return nil
	}
	hasFlushed := func(lsn pglogrepl.LSN, timeout time.Duration) bool {
		return s.standbys.awaitLSN(s.ctx, lsn, time.Now().Add(timeout)) == nil
	}
	if s.overdueLSN != 0 && !hasFlushed(s.overdueLSN, 0) {
		return nil
	}
	s.overdueLSN = 0
	for deadline := time.Now().Add(maxStandbyHold); !hasFlushed(lsn, cdc.IdleMarkerInterval); {
		if s.ctx.Err() != nil {
			return cdc.ErrDisconnected
		}
		if time.Now().After(deadline) {
			s.logger.Warn("decoding continues without a promotable standby; its promotion before it catches up would discard the caches", "waited", maxStandbyHold)
			s.overdueLSN = lsn
			return nil
		}
		if err := s.core.History.CommitRequests(); err != nil {
			return err
		}
	}
	return nil
}
