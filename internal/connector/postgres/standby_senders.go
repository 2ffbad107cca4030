package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
)

const sendersStatement = "senders"

// sendersQuery lists the WAL senders of the physical standbys that have caught up. A logical subscriber has a database,
// and a backup or an archiver reports no replay position. A role without pg_read_all_stats sees neither that nor the state.
// A standby that outlived a restore can report a position that this server has not sent.
const sendersQuery = `
SELECT json_build_object('flushedLSN', pg_current_wal_flush_lsn() - '0/0',
	'slots', (SELECT json_agg(json_build_object('name', slot_name, 'isIdle', NOT active, 'idleLSN', CASE WHEN NOT active THEN restart_lsn - '0/0' END) ORDER BY slot_name)
		FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT temporary),
	'senders', json_agg(json_build_object(
	'id', (extract(epoch FROM activity.backend_start) * 1000000)::int8, 'name', coalesce(slot.slot_name::text, activity.application_name),
	'applicationName', activity.application_name, 'hasDefaultName', activity.application_name IN ('walreceiver', current_setting('cluster_name')), 'clientAddress', activity.client_addr,
	'hasSlot', slot.slot_name IS NOT NULL, 'isHidden', sender.state IS NULL, 'flushedLSN', least(coalesce(sender.flush_lsn, '0/0'), sender.sent_lsn) - '0/0') ORDER BY sender.pid))
FROM pg_stat_get_wal_senders() sender CROSS JOIN pg_stat_get_activity(sender.pid) activity
	LEFT JOIN pg_replication_slots slot ON slot.active_pid = sender.pid AND NOT slot.temporary
WHERE activity.datid IS NULL AND (sender.state IN ('streaming', 'stopping') AND sender.replay_lsn IS NOT NULL
	OR sender.state IS NULL AND activity.application_name NOT IN ('pg_basebackup', 'pg_receivewal'))`

// addressesQuery lists addresses of the server that a proxy in url hides. pg_settings omits a setting that the role may not read.
const addressesQuery = `
SELECT current_setting('port')::int AS port, array_remove(host(inet_server_addr())
	|| (SELECT regexp_split_to_array(setting, '\s*,\s*') FROM pg_settings WHERE name = 'unix_socket_directories' AND setting <> ''), NULL) AS hosts`

var errHiddenSender = errors.New("the origin's role cannot see what the standby has flushed: run lodestar postgres-setup, which grants it pg_read_all_stats")

// walSender is one connection of a standby to the primary.
type walSender struct {
	// ID is the start time of its process.
	ID int64
	// Name is that of its slot, or else its application_name.
	Name, ApplicationName string
	// HasDefaultName is set if ApplicationName is one that any copy of the primary has. ClientAddress is empty for a Unix socket.
	HasDefaultName    bool
	ClientAddress     string
	HasSlot, IsHidden bool
	FlushedLSN        pglogrepl.LSN
	// firstSeenLSN is the primary's position in the first listing that had the sender.
	firstSeenLSN pglogrepl.LSN
}

type walSenders []walSender

func (s walSenders) listIDs() (ids []int64) {
	for _, sender := range s {
		ids = append(ids, sender.ID)
	}
	return ids
}

func (s walSenders) isSubsetOf(ids []int64) bool {
	return !slices.ContainsFunc(s, func(sender walSender) bool { return !slices.Contains(ids, sender.ID) })
}

// getJoinedLSN returns a position after which the WAL was written when all of s had started.
func (s walSenders) getJoinedLSN() (joined pglogrepl.LSN) {
	for _, sender := range s {
		joined = max(joined, sender.firstSeenLSN)
	}
	return joined
}

// countLive counts distinct standbys. The former sender of one that has reconnected lasts until wal_sender_timeout, but does not advance.
func (s walSenders) countLive() (count int) {
	for _, sender := range s {
		if sender.FlushedLSN > s.getJoinedLSN() {
			count++
		}
	}
	return count
}

// getFlushedLSN returns the position that count senders have flushed, or 0 if there are fewer.
func (s walSenders) getFlushedLSN(count int) pglogrepl.LSN {
	if len(s) < count {
		return 0
	}
	positions := make([]pglogrepl.LSN, len(s))
	for index, sender := range s {
		positions[index] = sender.FlushedLSN
	}
	slices.Sort(positions)
	return positions[len(s)-count]
}

// senderListing is what the primary knew about its standbys at one time.
type senderListing struct {
	FlushedLSN pglogrepl.LSN
	Senders    walSenders
	Slots      []physicalSlot
	// primaryAddresses are the addresses that are known to lead to the primary.
	primaryAddresses []string
}

type physicalSlot struct {
	Name   string
	IsIdle bool
	// IdleLSN is the position of an idle slot, or 0.
	IdleLSN pglogrepl.LSN
}

func (l *senderListing) listIdleSlots() (names []string) {
	for _, slot := range l.Slots {
		if slot.IsIdle {
			names = append(names, slot.Name)
		}
	}
	return names
}

func (l *senderListing) selectSenders(name string) walSenders {
	return slices.DeleteFunc(slices.Clone(l.Senders), func(sender walSender) bool { return sender.Name != name || sender.IsHidden })
}

func (l *senderListing) listNames() (names []string) {
	for _, sender := range l.Senders {
		if !sender.IsHidden {
			addOnce(&names, sender.Name)
		}
	}
	return names
}

// adoptSenders copies what is known of the senders in previous. It returns false if l has a new one, or a new name.
func (l *senderListing) adoptSenders(previous walSenders) (isStable bool) {
	isStable = true
	for index := range l.Senders {
		sender := &l.Senders[index]
		known := slices.IndexFunc(previous, func(other walSender) bool { return other.ID == sender.ID })
		switch {
		case sender.IsHidden:
		case known < 0 || sender.HasSlot && !previous[known].HasSlot:
			sender.firstSeenLSN, isStable = l.FlushedLSN, false
		default:
			sender.Name, sender.HasSlot, sender.firstSeenLSN = previous[known].Name, previous[known].HasSlot, previous[known].firstSeenLSN
		}
	}
	return isStable
}

// senderReader lists the WAL senders on one connection to the primary.
type senderReader struct {
	conn             *pgconn.PgConn
	previous         walSenders
	primaryAddresses []string
}

func newSenderReader(ctx context.Context, conn *pgconn.PgConn) (*senderReader, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	if _, err := conn.Prepare(ctx, sendersStatement, sendersQuery, nil); err != nil {
		return nil, fmt.Errorf("prepare the query of the standbys: %w", err)
	}
	var server struct {
		Hosts []string
		Port  uint16
	}
	if err := queryObject(ctx, conn, &server, addressesQuery); err != nil {
		return nil, fmt.Errorf("query the primary's addresses: %w", err)
	}
	reader := &senderReader{conn: conn, primaryAddresses: []string{conn.Conn().RemoteAddr().String()}}
	for _, host := range server.Hosts {
		addOnce(&reader.primaryAddresses, endpoint{host: host, port: server.Port}.String())
	}
	return reader, nil
}

// readListing repeats the query after a new sender. The server reads slots and senders at different times,
// so one that starts or exits can appear once without its slot.
func (r *senderReader) readListing(ctx context.Context) (*senderListing, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	for {
		listing, result := &senderListing{primaryAddresses: r.primaryAddresses}, r.conn.ExecPrepared(ctx, sendersStatement, nil, nil, nil).Read()
		if result.Err != nil {
			return nil, fmt.Errorf("list the standbys: %w", result.Err)
		}
		if err := json.Unmarshal(result.Rows[0][0], listing); err != nil {
			return nil, fmt.Errorf("parse the list of standbys: %w", err)
		}
		isStable := listing.adoptSenders(r.previous)
		if r.previous = listing.Senders; isStable {
			return listing, nil
		}
	}
}
