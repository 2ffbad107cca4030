// Package logconsumer follows the log for a cache node. It chooses a replica, keeps
// the subscription and queries heads (I4), and reports every gap and change of log (I7).
package logconsumer

import (
	"log/slog"
	"slices"
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// Options configures a Consumer.
type Options struct {
	Replicas []rpc.Address
	Region   string
	Logger   *slog.Logger
}

// Host is the node, which applies what a Consumer receives.
type Host interface {
	// AdoptLog precedes the change to the log of head, whose query was sent after the node
	// started and after it adopted any other log.
	AdoptLog(head keyspace.Offset)
	// FollowPartitions is called when there is a head from which to follow unfollowed partitions.
	FollowPartitions()
	// HandleHead reports a reply. If followsMap, the replica has sent its latest map before it.
	HandleHead(reply *wire.HeadReply, sentAt clock.Instant, followsMap bool)
	// ApplyRecords applies packed records. HandleProgress follows once GetThrough includes them.
	ApplyRecords(records []byte) error
	HandleProgress()
	// DropTrimmed ends the coverage of the partitions that need a record before trimPoint.
	DropTrimmed(trimPoint keyspace.Index)
	HandlePlacement(message *wire.Placement)
	// Resubscribe and SendHeartbeat call the consumer's Subscribe and SendHeartbeat.
	Resubscribe()
	SendHeartbeat()
	// HandleQueryInterval follows each periodic head query.
	HandleQueryInterval()
}

// Consumer is the node's position in the log, and its links to the replicas.
type Consumer struct {
	env     rpc.Env
	host    Host
	options Options

	replicas []*replica
	// nearest is the replica to use whenever it supplies heads. source is the
	// one that carries the subscription.
	nearest, source *replica
	// fallback is the only other replica that may become the source before fallbackUntil.
	fallback      *replica
	fallbackUntil clock.Instant
	// headReceivedAt is when any replica last supplied a head.
	headReceivedAt clock.Instant

	// id is 0 until the first head.
	id        keyspace.LogID
	adoptedAt clock.Instant
	head      keyspace.Index
	trimPoint keyspace.Index
	retention time.Duration
	// snapshotIndex is the argument of ReportSnapshotIndex, or 0.
	snapshotIndex keyspace.Index

	subscriptionID uint64
	// replayDeadline is replayTimeout after the latest records.
	replayDeadline clock.Instant
	// replaySwitchCount is the number of sources that were left during a replay since the last fresh proof.
	replaySwitchCount int
	// through is the index through which the subscription has been applied.
	through keyspace.Index

	tracker freshness.Tracker
	// refollowQueryID, unless 0, is the first query sent after a gap.
	refollowQueryID freshness.QueryID
	// headSentAt is when the latest answered query was sent.
	headSentAt clock.Instant
	// strictQueries sends one query for all the strict reads that arrive until then.
	strictQueries rpc.Pacer
}

type replica struct {
	link           *rpc.Link
	headReceivedAt clock.Instant
	// firstLeaseQueryID, unless 0, is the first query that followed a heartbeat on
	// this connection. From then on, the replica sends each map before a head.
	firstLeaseQueryID freshness.QueryID
}

// Start connects to the replicas. The consumer must not be copied afterwards.
func (l *Consumer) Start(env rpc.Env, host Host, options Options) {
	l.env, l.host, l.options = env, host, options
	l.strictQueries = rpc.NewPacer(env, strictQueryInterval, l.QueryHead)
	l.adoptedAt, l.headSentAt = clock.Never, clock.Never
	l.headReceivedAt, l.fallbackUntil = clock.Never, clock.Never
	for _, address := range l.options.Replicas {
		r := &replica{headReceivedAt: clock.Never}
		r.link = rpc.NewLink(l.env, address, rpc.LinkCallbacks{
			OnConnect: func() {
				r.firstLeaseQueryID = 0
				l.sendSnapshotIndex(r)
				if r == l.source {
					l.host.Resubscribe()
					l.host.SendHeartbeat()
				}
				l.QueryHead()
			},
			OnMessage:    func(message wire.Message) { l.handleLogMessage(r, message) },
			OnDisconnect: func() { r.headReceivedAt = clock.Never },
		})
		r.link.SetRequestInterval(headQueryInterval)
		l.replicas = append(l.replicas, r)
	}
	nearestIndex := slices.IndexFunc(l.options.Replicas, func(address rpc.Address) bool { return address.Region == l.options.Region })
	l.nearest = l.replicas[max(nearestIndex, 0)]
	l.source = l.nearest
	rpc.Repeat(l.env, headQueryInterval, func() {
		l.QueryHead()
		l.host.HandleQueryInterval()
	})
}

// GetID returns the log's ID, or 0 before the first head.
func (l *Consumer) GetID() keyspace.LogID { return l.id }

// GetHead returns the highest head.
func (l *Consumer) GetHead() keyspace.Index { return l.head }

// GetThrough returns the index through which the subscription has been applied.
func (l *Consumer) GetThrough() keyspace.Index { return l.through }

// GetTrimPoint returns the trim point of the latest head reply.
func (l *Consumer) GetTrimPoint() keyspace.Index { return l.trimPoint }

// GetRetention returns the retention of the latest head reply.
func (l *Consumer) GetRetention() time.Duration { return l.retention }

// Subscribe replaces the subscription with one for the records of partitions after through.
func (l *Consumer) Subscribe(partitions []keyspace.Partition, through keyspace.Index) {
	l.subscriptionID++
	l.through = through
	l.source.link.Send(&wire.Subscribe{ID: l.subscriptionID, After: keyspace.Offset{LogID: l.id, Index: through}, Partitions: partitions})
}

// ReportSnapshotIndex tells each replica, until the first head, that the node's snapshots reach index.
func (l *Consumer) ReportSnapshotIndex(index keyspace.Index) {
	l.snapshotIndex = index
	for _, r := range l.replicas {
		l.sendSnapshotIndex(r)
	}
}

// sendSnapshotIndex subscribes to no partition, which would end a subscription after the first head.
func (l *Consumer) sendSnapshotIndex(to *replica) {
	if l.id == 0 && l.snapshotIndex > 0 {
		to.link.Send(&wire.Subscribe{After: keyspace.Offset{Index: l.snapshotIndex}})
	}
}

// SendHeartbeat sends heartbeat to the source.
func (l *Consumer) SendHeartbeat(heartbeat *wire.Heartbeat) {
	isSent := l.source.link.Send(heartbeat)
	if isSent && l.source.firstLeaseQueryID == 0 {
		l.source.firstLeaseQueryID = l.tracker.GetLastID() + 1
	}
}

func (l *Consumer) handleLogMessage(from *replica, message wire.Message) {
	switch message := message.(type) {
	case *wire.HeadReply:
		l.handleHead(from, message)
	case *wire.Records:
		if message.SubscriptionID == l.subscriptionID {
			l.applyRecords(message)
		}
	case *wire.Gap:
		// A replica of another log also answers head queries, and handleHead adopts it.
		if message.SubscriptionID == l.subscriptionID && message.TrimPoint.LogID == l.id {
			l.handleGap(message.TrimPoint.Index)
		}
	case *wire.Placement:
		l.host.HandlePlacement(message)
	}
}

func (l *Consumer) applyRecords(message *wire.Records) {
	if err := l.host.ApplyRecords(message.Records); err != nil {
		l.options.Logger.Error("a log replica sent a malformed record", "replica", l.GetSource(), "error", err)
		l.source.link.Reset()
		return
	}
	if len(message.Records) > 0 {
		l.replayDeadline = l.env.Now().Add(replayTimeout)
	}
	l.through = max(l.through, message.Through)
	l.host.HandleProgress()
}

// handleGap has the dropped partitions followed again from the next head.
func (l *Consumer) handleGap(trimPoint keyspace.Index) {
	l.host.DropTrimmed(trimPoint)
	l.host.Resubscribe()
	l.QueryHead()
	l.refollowQueryID = l.tracker.GetLastID()
}

// ResetThrough keeps the progress so far from counting for the partitions that the next Subscribe adds.
func (l *Consumer) ResetThrough() { l.through = 0 }
