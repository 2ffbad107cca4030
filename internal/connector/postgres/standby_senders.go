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
	'id', coalesce((extract(epoch FROM activity.backend_start) * 1000000)::int8, -sender.pid), 'processID', sender.pid,
	'name', coalesce(slot.slot_name::text, activity.application_name), 'hasSlot', slot.slot_name IS NOT NULL,
	'isHidden', sender.state IS NULL, 'isCatchingUp', sender.state = 'catchup', 'flushedLSN', least(coalesce(sender.flush_lsn, '0/0'), sender.sent_lsn) - '0/0') ORDER BY sender.pid)
FROM pg_stat_get_wal_senders() sender CROSS JOIN pg_stat_get_activity(sender.pid) activity
	LEFT JOIN pg_get_replication_slots() slot ON slot.active_pid = sender.pid AND NOT slot.temporary
WHERE activity.datid IS NULL AND (sender.state IN ('catchup', 'streaming', 'stopping') AND sender.replay_lsn IS NOT NULL
	OR sender.state IS NULL AND activity.application_name NOT IN ('pg_basebackup', 'pg_receivewal')))`

const listingQuery = `
SELECT json_build_object('flushedLSN', pg_current_wal_flush_lsn() - '0/0', 'senders', ` + sendersSubquery + `,
	'nowUnixMicro', (extract(epoch FROM clock_timestamp()) * 1000000)::int8, 'serverHost', host(inet_server_addr()), 'serverPort', inet_server_port(),
	'slots', (SELECT json_agg(json_build_object('name', slot_name, 'isIdle', NOT active, 'idleLSN', CASE WHEN NOT active THEN restart_lsn - '0/0' END) ORDER BY slot_name)
		FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT temporary))`

var errHiddenSender = errors.New("the origin's role cannot see what the standby has flushed: run lodestar postgres-setup, which grants it pg_read_all_stats")

// walSender is one connection of a standby to its upstream server.
type walSender struct {
	// ID is the start time of its process or, while it is hidden, the negated ProcessID.
	ID, ProcessID int64
	// Name is that of its slot, or else its application_name. Several standbys can have the same.
	Name                            string
	HasSlot, IsHidden, IsCatchingUp bool
	FlushedLSN                      pglogrepl.LSN
	// age is the time since the first listing in which it had caught up.
	age time.Duration
}

type walSenders []walSender

func (s walSenders) listIDs() (ids []int64) {
	for _, sender := range s {
		ids = append(ids, sender.ID)
	}
	return ids
}

func (s walSenders) findSender(id int64) *walSender {
	return findElement(s, func(sender walSender) bool { return sender.ID == id })
}

func (s walSenders) omitNames(names []string) walSenders {
	return slices.DeleteFunc(slices.Clone(s), func(sender walSender) bool { return slices.Contains(names, sender.Name) })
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
	// NowUnixMicro is on the clock of the senders' IDs.
	NowUnixMicro int64
	// ServerHost and ServerPort are the primary's end of the origin's connection. They are zero for a Unix socket.
	ServerHost string
	ServerPort uint16
	// changedLSN is the FlushedLSN of the first listing that had these senders.
	changedLSN pglogrepl.LSN
	// receiverChangedLSN is the FlushedLSN of the last listing with which the set recorded a host's new receiver, or 0.
	receiverChangedLSN pglogrepl.LSN
	listedAt           time.Time
}

type physicalSlot struct {
	Name   string
	IsIdle bool
	// IdleLSN is the position of an idle slot, or 0.
	IdleLSN pglogrepl.LSN
}

// adoptSenders copies what is known of the senders in previous. It returns false if l has a new one, or a new name.
func (l *senderListing) adoptSenders(previous *senderListing) (isStable bool) {
	isStable, l.changedLSN, l.receiverChangedLSN = true, previous.changedLSN, previous.receiverChangedLSN
	if l.changedLSN == 0 || !slices.Equal(l.Senders.listIDs(), previous.Senders.listIDs()) {
		l.changedLSN = l.FlushedLSN
	}
	for index := range l.Senders {
		sender := &l.Senders[index]
		known := previous.Senders.findSender(sender.ID)
		if known == nil || sender.HasSlot && !known.HasSlot {
			isStable = false
			continue
		}
		if sender.Name, sender.HasSlot = known.Name, known.HasSlot; !known.IsCatchingUp {
			sender.age = known.age + l.listedAt.Sub(previous.listedAt)
		}
	}
	return isStable
}

// senderReader lists the WAL senders on one connection to the primary.
type senderReader struct {
	conn     *pgconn.PgConn
	previous *senderListing
}

func newSenderReader(ctx context.Context, conn *pgconn.PgConn) (*senderReader, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	if _, err := conn.Prepare(ctx, sendersStatement, listingQuery, nil); err != nil {
		return nil, fmt.Errorf("prepare the query of the standbys: %w", err)
	}
	return &senderReader{conn: conn, previous: new(senderListing)}, nil
}

// readListing repeats the query after a new sender. The server reads slots and senders at different times,
// so an unpromotable one that starts or exits can appear once without its slot.
func (r *senderReader) readListing(ctx context.Context) (*senderListing, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	for {
		listing := &senderListing{listedAt: time.Now()}
		result := r.conn.ExecPrepared(ctx, sendersStatement, nil, nil, nil).Read()
		if result.Err != nil {
			return nil, fmt.Errorf("list the standbys: %w", result.Err)
		}
		if err := json.Unmarshal(result.Rows[0][0], listing); err != nil {
			return nil, fmt.Errorf("parse the list of standbys: %w", err)
		}
		isStable := listing.adoptSenders(r.previous)
		if r.previous = listing; isStable {
			return listing, nil
		}
	}
}
