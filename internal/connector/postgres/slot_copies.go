package postgres

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
)

// A promoted standby continues the cursor if it has a copy of any replica's slot, and the WAL through the cursor's anchor.
// PostgreSQL 17 or Patroni maintains the first. The origin ensures the second, by saving no commit that a promotable standby lacks.

const slotCopyPollInterval = 2 * time.Second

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

func (c *slotCopies) listHostsWithoutCopy() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.byHost)), func(host string) bool { return c.byHost[host] })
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
		return s.slotCopies.listHostsWithoutCopy()
	}
	return nil
}
