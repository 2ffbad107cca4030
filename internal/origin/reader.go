package origin

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// sequenceTimeout is how long a read waits, after its latency, for its version
	// to be sequenced.
	sequenceTimeout = time.Second
	// maxUnsentReplyBytes is the output of a session past which its reads are
	// refused. It is below the transport's limit, which would end the session.
	maxUnsentReplyBytes = rpc.DefaultMaxBufferedBytes / 2
	// maxUnsentSmallReplyBytes replaces it for a small value.
	maxUnsentSmallReplyBytes = rpc.DefaultMaxBufferedBytes * 5 / 8
	// maxPendingWindows bounds the unanswered reads, in budgets. Those of closed
	// sessions count too.
	maxPendingWindows = 4
)

var (
	errShareNotHeld   = errors.New("the session does not hold the read's share")
	errOverBudget     = errors.New("the origin's read budget is exhausted")
	errTooManyReads   = errors.New("the origin has too many unanswered reads")
	errNotSequenced   = errors.New("the key's latest version is not yet committed in the log")
	errSessionBacklog = errors.New("the session has too many unsent reply bytes")
)

type read struct {
	requester
	key    []byte
	isSlow bool
	// rowCount is wire.OriginReadReply.RowCount.
	rowCount uint32
	// asOf is the last commit that had returned when the read arrived. The row is
	// read later, so it is either the key's version through asOf or a newer one.
	// The reply waits until minAsOf is sequenced.
	asOf, minAsOf keyspace.Index
	arrivedAt     clock.Instant
	row           Row
	err           error
	deadline      clock.Instant
}

// reader answers each read with the row that was latest on its arrival.
type reader struct {
	server *Server
	// arrived holds the reads of this turn.
	arrived []*read
	// waiting holds the reads whose latency has passed and whose version is not sequenced.
	waiting      []*read
	held         []heldRead
	pendingCount int
	memory       readMemory
}

func (r *reader) handleRead(conn rpc.Conn, request *wire.OriginRead) {
	env, client := r.server.env, requester{conn: conn, id: request.ID}
	if r.server.options.HasStandbys() && r.server.CheckConfirmed() != nil {
		r.holdRead(conn, request)
		return
	}
	if err := r.admitRead(conn, request); err != nil {
		r.refuseRead(client, 0, err)
		return
	}
	if len(r.arrived) == 0 {
		env.Defer(r.readRows)
	}
	r.pendingCount++
	committed := r.server.publisher.committed
	minAsOf := min(request.MinAsOf, committed)
	if conn.GetVersion() < wire.Version4 { // It does not say what it needs.
		minAsOf = committed
	}
	r.arrived = append(r.arrived, &read{
		requester: client, key: bytes.Clone(request.Key), asOf: committed, minAsOf: minAsOf, arrivedAt: env.Now(),
		isSlow: env.Random().Float64() < r.server.options.SlowShare,
	})
}

func (r *reader) admitRead(conn rpc.Conn, request *wire.OriginRead) error {
	isShareHeld := r.server.shares.isHeld(conn, int(request.Share))
	isAllowed := r.server.options.Auditor.RecordRead(r.server.env.Now(), isShareHeld)
	switch {
	case !isShareHeld:
		return errShareNotHeld
	case !isAllowed:
		return errOverBudget
	case r.pendingCount/maxPendingWindows >= r.server.options.Budget:
		return errTooManyReads
	default:
		return cmp.Or(r.server.checkKey(request.Key), r.server.CheckConfirmed())
	}
}

func (r *reader) readRows() {
	env, options := r.server.env, &r.server.options
	reads, arrivedAt := r.arrived, env.Now()
	r.arrived = nil
	load := func(reserve ReserveFunc) {
		if r.server.external != nil {
			readExternalRows(r.server.external, reads, reserve)
			return
		}
		for _, current := range reads {
			if current.row, current.err = r.server.backend.ReadRow(current.key); current.err == nil {
				current.err = reserve(current.row.Value)
			}
			if current.err != nil {
				current.row = Row{}
			}
		}
	}
	env.Go(func() { r.memory.loadRows(reads, load) }, func() {
		var normalReads, slowReads []*read
		for _, current := range reads {
			if current.isSlow {
				slowReads = append(slowReads, current)
			} else {
				normalReads = append(normalReads, current)
			}
		}
		r.scheduleReplies(normalReads, arrivedAt.Add(options.Latency))
		r.scheduleReplies(slowReads, arrivedAt.Add(options.SlowLatency))
	})
}

func (r *reader) scheduleReplies(reads []*read, dueAt clock.Instant) {
	if len(reads) == 0 {
		return
	}
	r.server.env.After(dueAt.Sub(r.server.env.Now()), func() {
		for _, current := range reads {
			current.deadline = dueAt.Add(sequenceTimeout)
			if !r.tryReply(current) {
				r.waiting = append(r.waiting, current)
			}
		}
	})
}

func (r *reader) replyToWaitingReads() { r.waiting = slices.DeleteFunc(r.waiting, r.tryReply) }

// tryReply answers or refuses a read, and reports false if it must wait instead.
func (r *reader) tryReply(current *read) bool {
	row := &current.row
	isSequenced := max(row.Index, current.minAsOf) <= r.server.publisher.sequenced
	switch {
	case current.err != nil:
		if r.server.external == nil && !errors.Is(current.err, ErrReadMemory) { // An external backend logs each cause once.
			r.server.options.Logger.Error("row read failed", "error", current.err)
		}
		r.refuseRead(current.requester, current.rowCount, current.err)
	case !isSequenced && r.server.env.Now() < current.deadline:
		return false
	case !isSequenced:
		r.refuseRead(current.requester, current.rowCount, errNotSequenced)
	case current.conn.GetBufferedBytes() > getMaxUnsentBytes(row.Value):
		r.refuseRead(current.requester, current.rowCount, errSessionBacklog)
	default:
		r.server.metrics.answeredReads.Inc()
		current.conn.Send(&wire.OriginReadReply{
			ID: current.id, Kind: row.Kind, Version: row.Version, Value: row.Value, RowCount: current.rowCount,
			// A successor could change the key at any index that is not sequenced, or since the last confirmation (I10).
			Evidence: wire.Evidence{
				LogID: r.server.publisher.logID, WrittenAt: row.Index, AsOf: min(max(current.asOf, row.Index), r.server.publisher.sequenced),
				Age: r.server.publisher.getUnconfirmedAge(current.arrivedAt),
			},
		})
	}
	r.pendingCount--
	r.memory.removeValue(row.Value)
	return true
}

func getMaxUnsentBytes(value []byte) int {
	if isSmallValue(value) {
		return maxUnsentSmallReplyBytes
	}
	return maxUnsentReplyBytes
}

func (r *reader) refuseRead(client requester, rowCount uint32, cause error) {
	r.server.metrics.refusedReads.Inc()
	client.conn.Send(&wire.OriginReadReply{ID: client.id, Reason: cause.Error(), IsInvalidKey: errors.Is(cause, ErrInvalidKey), RowCount: rowCount})
}
