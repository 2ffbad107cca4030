package pgmodel

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// sessionSettings give the model's sessions the documented text forms, whatever the database's defaults become.
var sessionSettings = map[string]string{
	"DateStyle": "ISO", "TimeZone": "UTC", "IntervalStyle": "postgres", "bytea_output": "hex", "extra_float_digits": "1",
	"client_encoding": "UTF8", "search_path": "public", "lock_timeout": "200ms", "application_name": "model",
}

// NewTemplate returns a stopped server from which schedules copy their databases.
func NewTemplate(ctx context.Context, installation postgrestest.Installation) (*postgrestest.Server, error) {
	server, err := installation.StartServer("fsync = off", "shared_buffers = 8MB", "max_prepared_transactions = 8", "max_connections = 140",
		"wal_keep_size = 256MB", "max_slot_wal_keep_size = 1GB", "wal_retrieve_retry_interval = 100ms", "jit = off", "log_line_prefix = '%m %a '")
	if err != nil {
		return nil, err
	}
	_, err = runQuery(ctx, server, "CREATE ROLE lodestar LOGIN; ALTER DEFAULT PRIVILEGES GRANT SELECT, INSERT, UPDATE, DELETE ON TABLES TO lodestar")
	if err := errors.Join(err, server.Stop("fast")); err != nil {
		return nil, errors.Join(err, server.Close())
	}
	return server, nil
}

func connectTo(ctx context.Context, server *postgrestest.Server) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(server.GetURL())
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, sessionSettings)
	return pgconn.ConnectConfig(ctx, config)
}

// queryText runs statements, and returns the first value of the last one's result, if any.
func queryText(ctx context.Context, conn *pgconn.PgConn, statements string) (string, error) {
	results, err := conn.Exec(ctx, statements).ReadAll()
	if err != nil || len(results) == 0 || len(results[len(results)-1].Rows) == 0 {
		return "", err
	}
	return string(results[len(results)-1].Rows[0][0]), nil
}

// runQuery calls queryText for each of queries, on a new connection whose commits wait for no standby.
func runQuery(ctx context.Context, server *postgrestest.Server, queries ...string) (text string, err error) {
	conn, err := connectTo(ctx, server)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	for _, query := range append([]string{"SET synchronous_commit = local"}, queries...) {
		if text, err = queryText(ctx, conn, query); err != nil {
			return "", fmt.Errorf("%s: %w", query, err)
		}
	}
	return text, nil
}

func checkTrue(ctx context.Context, server *postgrestest.Server, query string) error {
	if text, err := runQuery(ctx, server, query); err != nil || text == "t" {
		return err
	}
	return fmt.Errorf("%s is false, expected true", query)
}

func waitUntilTrue(ctx context.Context, server *postgrestest.Server, query string) error {
	return retryUntilTimeout(ctx, recoveryTimeout, func() error { return checkTrue(ctx, server, query) })
}

// minSlotCopyVersion is the first major version whose standbys can copy a logical slot.
const minSlotCopyVersion = 17

// topology is how the servers are set up.
type topology struct {
	isSynchronous bool
	// sessionAttributes, unless empty, is the target_session_attrs of a URL that lists both servers.
	// Otherwise the URL is one endpoint, which moves to each new primary, and unless isFenced the standby's after it.
	sessionAttributes string
	// From PostgreSQL 17, the standby can copy the slot, and decoding can wait for the standby.
	copiesSlot, decodesAfterStandby bool
	// isFenced selects failover = "fenced", under which no former primary may take writes beside its successor.
	isFenced bool
}

func drawTopology(random *rand.Rand, version int) topology {
	return topology{
		isSynchronous: random.IntN(2) == 0, sessionAttributes: pickOne(random, "", "", "primary", "read-write"),
		copiesSlot: random.IntN(3) > 0 && version >= minSlotCopyVersion, decodesAfterStandby: random.IntN(3) == 0 && version >= minSlotCopyVersion,
	}
}

type standbyState int

const (
	standbyAbsent standbyState = iota
	standbyStreaming
	standbyStopped
	// standbyDiverged means that the standby runs, and has the history of a primary that was replaced by a backup.
	standbyDiverged
)

// cluster is a primary and its standby. Only the goroutine that runs the steps changes it.
type cluster struct {
	topology
	primary      atomic.Pointer[postgrestest.Server]
	standby      *postgrestest.Server
	standbyState standbyState
	// endpoints are the hosts of the URL. standbyEndpoint is that of standby_url.
	endpoints       []*proxy
	standbyEndpoint *proxy
	// servers lists every server that was created, retired ones included.
	servers []*postgrestest.Server
	// blockedSince is the time from which no synchronous commit can have become visible, or zero.
	blockedSince time.Time
	// erasedSince is blockedSince while a failover erases those commits, and otherwise nil.
	erasedSince atomic.Pointer[time.Time]
}

func (c *cluster) start(ctx context.Context, template *postgrestest.Server) (err error) {
	settings := []string{"wal_writer_delay = 10s", "hot_standby_feedback = on", "primary_slot_name = 'standby'"}
	if c.isSynchronous {
		settings = append(settings, "synchronous_standby_names = 'walreceiver'")
	}
	if c.copiesSlot {
		settings = append(settings, "sync_replication_slots = on")
	}
	if c.decodesAfterStandby {
		settings = append(settings, "synchronized_standby_slots = 'standby'")
	}
	primary, err := template.StartCopy(settings...)
	if err != nil {
		return err
	}
	c.servers = append(c.servers, primary)
	if c.standbyEndpoint, err = startProxy(ctx); err != nil {
		return err
	}
	for len(c.endpoints) == 0 || len(c.endpoints) == 1 && c.sessionAttributes != "" {
		endpoint, err := startProxy(ctx)
		if err != nil {
			return err
		}
		c.endpoints = append(c.endpoints, endpoint)
	}
	c.endpoints[0].target.Store(primary)
	c.primary.Store(primary)
	return c.restoreStandby(ctx)
}

func (c *cluster) getURL() string {
	if c.sessionAttributes == "" && c.isFenced {
		return formatURL(c.endpoints[0].getAddress())
	}
	if c.sessionAttributes == "" {
		return formatURL(c.endpoints[0].getAddress() + "," + c.standbyEndpoint.getAddress())
	}
	return formatURL(c.endpoints[0].getAddress()+","+c.endpoints[1].getAddress()) + "&target_session_attrs=" + c.sessionAttributes
}

// getStandbyAddress returns the standby's host in the URL.
func (c *cluster) getStandbyAddress() string {
	for _, endpoint := range c.endpoints {
		if endpoint.target.Load() != c.primary.Load() {
			return endpoint.getAddress()
		}
	}
	return c.standbyEndpoint.getAddress()
}

func formatURL(hosts string) string {
	return "postgres://lodestar@" + hosts + "/postgres?sslmode=disable"
}

// listLinks returns Lodestar's connections through the URL.
func (c *cluster) listLinks() (links []*link) {
	for _, endpoint := range c.endpoints {
		links = append(links, endpoint.listLinks()...)
	}
	return links
}

// setPrimary sends the application to server. Unless the URL lists server, the former primary's endpoint moves there.
func (c *cluster) setPrimary(server *postgrestest.Server) {
	former := c.primary.Swap(server)
	for _, endpoint := range c.endpoints {
		if endpoint.target.Load() == server {
			return
		}
	}
	for _, endpoint := range c.endpoints {
		endpoint.target.CompareAndSwap(former, server)
	}
}

// areCommitsBlocked reports whether commits wait for a standby that cannot confirm them.
func (c *cluster) areCommitsBlocked() bool {
	return c.isSynchronous && c.standbyState != standbyStreaming
}

// resetBlockedSince must follow each event that can make waiting commits visible, or starts their wait.
func (c *cluster) resetBlockedSince() {
	c.blockedSince = time.Time{}
	if c.areCommitsBlocked() {
		c.blockedSince = time.Now()
	}
}

// isErased reports whether an interrupted commit is known never to have been visible.
func (c *cluster) isErased(sentAt time.Time) bool {
	since := c.erasedSince.Load()
	return since != nil && !since.IsZero() && sentAt.After(*since)
}

func (c *cluster) stopStandby() error {
	if c.standbyState != standbyStreaming {
		return nil
	}
	defer c.resetBlockedSince()
	c.standbyState = standbyStopped
	return c.standby.Stop("fast")
}

// restoreStandby resumes or rebuilds the standby, and waits until it streams.
func (c *cluster) restoreStandby(ctx context.Context) (err error) {
	switch c.standbyState {
	case standbyStreaming:
		return nil
	case standbyStopped:
		err = c.standby.Resume()
	case standbyAbsent, standbyDiverged:
		err = c.createStandby(ctx)
	}
	if err != nil {
		return err
	}
	c.standbyState = standbyStreaming
	c.resetBlockedSince()
	return c.waitForReplay(ctx)
}

func (c *cluster) createStandby(ctx context.Context) error {
	primary := c.primary.Load()
	_, err := runQuery(ctx, primary, "SELECT pg_create_physical_replication_slot('standby', true)")
	if err != nil {
		return err
	}
	if c.standby, err = primary.TakeBackup("--write-recovery-conf"); err != nil {
		return err
	}
	c.servers = append(c.servers, c.standby)
	// A standby that streams before a host of the URL leads to it is unlisted.
	c.standbyEndpoint.target.Store(c.standby)
	for _, endpoint := range c.endpoints {
		if endpoint.target.Load() != primary {
			endpoint.target.Store(c.standby)
		}
	}
	return c.standby.Start()
}

// waitForReplay waits until the standby has replayed everything that the primary has committed.
func (c *cluster) waitForReplay(ctx context.Context) error {
	// The commit of the message flushes earlier asynchronous commits.
	position, err := runQuery(ctx, c.primary.Load(), "SELECT pg_logical_emit_message(true, 'model', '')", "SELECT pg_current_wal_flush_lsn()")
	if err != nil {
		return err
	}
	return waitUntilTrue(ctx, c.standby, "SELECT pg_wal_replay_resume(); SELECT pg_last_wal_replay_lsn() >= '"+position+"'")
}

func (c *cluster) promoteStandby(ctx context.Context) error {
	if c.standbyState == standbyStopped {
		if err := c.standby.Resume(); err != nil {
			return err
		}
	}
	if _, err := runQuery(ctx, c.standby, "SELECT pg_promote()"); err != nil {
		return err
	}
	c.setPrimary(c.standby)
	c.standby, c.standbyState = nil, standbyAbsent
	c.resetBlockedSince()
	return nil
}

// removeServers removes the servers other than those in use, and keeps their logs in logDirectory.
func (c *cluster) removeServers(logDirectory string, inUse ...*postgrestest.Server) (err error) {
	var kept []*postgrestest.Server
	for _, server := range c.servers {
		if slices.Contains(inUse, server) {
			kept = append(kept, server)
			continue
		}
		if content, readErr := os.ReadFile(server.GetLogPath()); readErr == nil { // A backup has no log.
			err = errors.Join(err, os.WriteFile(filepath.Join(logDirectory, filepath.Base(filepath.Dir(server.GetLogPath()))+".log"), content, 0o600))
		}
		err = errors.Join(err, server.Close())
	}
	c.servers = kept
	return err
}

func (c *cluster) close(logDirectory string) error {
	for _, endpoint := range append(c.endpoints, c.standbyEndpoint) {
		if endpoint != nil {
			endpoint.close()
		}
	}
	return c.removeServers(logDirectory)
}
