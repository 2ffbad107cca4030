package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
)

const sendersStatement = "senders"

// sendersSubquery lists the WAL senders of a server's physical standbys. A logical subscriber has a database,
// and a backup or an archiver reports no replay position. A role without pg_read_all_stats sees neither that nor the state.
// A standby that outlived a restore can report a position that this server has not sent.
const sendersSubquery = `(
SELECT json_agg(json_build_object(
	'startUnixMicro', (extract(epoch FROM activity.backend_start) * 1000000)::int8, 'processID', sender.pid,
	'name', coalesce(slot.slot_name::text, activity.application_name),
	'isHidden', sender.state IS NULL, 'flushedLSN', least(coalesce(sender.flush_lsn, '0/0'), sender.sent_lsn) - '0/0') ORDER BY sender.pid)
FROM pg_stat_get_wal_senders() sender CROSS JOIN pg_stat_get_activity(sender.pid) activity
	LEFT JOIN pg_get_replication_slots() slot ON slot.active_pid = sender.pid AND NOT slot.temporary
WHERE activity.datid IS NULL AND (sender.state IN ('catchup', 'streaming', 'stopping') AND sender.replay_lsn IS NOT NULL
	OR sender.state IS NULL AND activity.application_name NOT IN ('pg_basebackup', 'pg_receivewal')))`

const listingQuery = `
SELECT json_build_object('flushedLSN', pg_current_wal_flush_lsn() - '0/0', 'senders', ` + sendersSubquery + `,
	'slots', (SELECT json_agg(json_build_object('name', slot_name, 'isIdle', NOT active, 'idleLSN', CASE WHEN NOT active THEN restart_lsn - '0/0' END) ORDER BY slot_name)
		FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT temporary))`

var errHiddenSender = errors.New("the origin's role cannot see what the standby has flushed: run lodestar postgres-setup, which grants it pg_read_all_stats")

// walSender is one connection of a standby to its upstream server.
type walSender struct {
	// StartUnixMicro, which is 0 while the sender is hidden, identifies it together with ProcessID.
	StartUnixMicro, ProcessID int64
	// Name is that of its slot, or else its application_name. Several standbys can have the same.
	Name       string
	IsHidden   bool
	FlushedLSN pglogrepl.LSN
}

type walSenders []walSender

func (s walSenders) omitNames(names []string) walSenders {
	return slices.DeleteFunc(slices.Clone(s), func(sender walSender) bool { return slices.Contains(names, sender.Name) })
}

func (s walSenders) listNames() (sorted []string) {
	for _, sender := range s {
		sorted = append(sorted, sender.Name)
	}
	slices.Sort(sorted)
	return sorted
}

// senderKeyPattern matches the part of a name that both ends of a connection show alike. The upstream server truncates and escapes the rest.
var senderKeyPattern = regexp.MustCompile(`^[\w./-]{0,63}`)

// getSenderKey returns what a sender and its receiver have in common, and never "". Equal keys prove nothing, but different ones rule a pair out.
func getSenderKey(name string) string { return senderKeyPattern.FindString(name) + "*" }

func (s walSenders) selectKey(key string) walSenders {
	return slices.DeleteFunc(slices.Clone(s), func(sender walSender) bool { return getSenderKey(sender.Name) != key })
}

// findElement returns a pointer to the first element that isMatch accepts, or nil.
func findElement[T any](elements []T, isMatch func(T) bool) *T {
	if index := slices.IndexFunc(elements, isMatch); index >= 0 {
		return &elements[index]
	}
	return nil
}

// senderListing is what the primary knew about its standbys at one time.
type senderListing struct {
	FlushedLSN pglogrepl.LSN
	Senders    walSenders
	Slots      []physicalSlot
	listedAt   time.Time
	// primaryAddresses and clusterName are those that the server had when the connection was opened.
	primaryAddresses []string
	clusterName      string
}

type physicalSlot struct {
	Name   string
	IsIdle bool
	// IdleLSN is the position of an idle slot, or 0.
	IdleLSN pglogrepl.LSN
}

// senderReader lists the WAL senders on one connection to the primary.
type senderReader struct {
	conn        *pgconn.PgConn
	addresses   []string
	clusterName string
}

func newSenderReader(ctx context.Context, conn *pgconn.PgConn) (*senderReader, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	if _, err := conn.Prepare(ctx, sendersStatement, listingQuery, nil); err != nil {
		return nil, fmt.Errorf("prepare the query of the standbys: %w", err)
	}
	var server serverAddresses
	if err := queryObject(ctx, conn, &server, serverAddressesQuery); err != nil {
		return nil, fmt.Errorf("query the primary's addresses: %w", err)
	}
	return &senderReader{conn: conn, addresses: server.listAddresses(conn), clusterName: server.ClusterName}, nil
}

// readListing can show a sender that starts or exits without its slot, because the server reads slots and senders at different times.
func (r *senderReader) readListing(ctx context.Context) (*senderListing, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	listing := &senderListing{listedAt: time.Now(), primaryAddresses: r.addresses, clusterName: r.clusterName}
	result := r.conn.ExecPrepared(ctx, sendersStatement, nil, nil, nil).Read()
	if result.Err != nil {
		return nil, fmt.Errorf("list the standbys: %w", result.Err)
	}
	if err := json.Unmarshal(result.Rows[0][0], listing); err != nil {
		return nil, fmt.Errorf("parse the list of standbys: %w", err)
	}
	return listing, nil
}
