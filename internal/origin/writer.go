package origin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// commitInterval is the least time between the starts of two commits while an
	// earlier one awaits the log. It bounds the rate of fsyncs and of log entries.
	commitInterval = 5 * time.Millisecond
	// A commit costs a socket write per connection, so many connections lengthen the interval.
	commitIntervalPerBurst = 30 * time.Microsecond
	maxCommitInterval      = 12 * time.Millisecond
	// A group that reaches either size takes no further write.
	maxGroupWrites = 16 << 10
	maxGroupBytes  = 4 << 20
	slabBytes      = 32 << 10
	// writeRetryAfter is the mean delay that a refusal asks for.
	writeRetryAfter = 200 * time.Millisecond
)

var (
	errLeaderless   = errors.New("the log has no leader")
	errWriteExpired = errors.New("the write reached the origin after its deadline")
)

// requester identifies a request for its reply.
type requester struct {
	conn rpc.Conn
	id   uint64
}

// commitBatch holds the writes of one commit. requesters is parallel to writes.
type commitBatch struct {
	writes     []Write
	requesters []requester
	byteCount  int
	// burstCount is the number of runs of writes from one connection.
	burstCount int
	openedAt   clock.Instant
	// isSealed is set when the commit starts. The backend owns writes from then
	// until the commit ends.
	isSealed bool
	// lastIndex is that of the commit's last record.
	lastIndex keyspace.Index
}

// writer commits writes in groups, one group at a time, and acknowledges each
// group when it is sequenced.
type writer struct {
	server  *Server
	backlog backlog
	// groups holds every unacknowledged write, oldest first. The first
	// committedGroupCount are durable.
	groups              []*commitBatch
	committedGroupCount int
	// isCommitting is set while a commit is about to start or in progress.
	isCommitting    bool
	isTimerSet      bool
	commitStartedAt clock.Instant
	// onRequestedRecord is set from requestRecord until the next commit starts, and is onPublish during that commit.
	onRequestedRecord, onPublish func()
	// slab is unused memory for keys and values.
	slab []byte
	// spareGroup is an acknowledged group, whose slices the next one reuses.
	spareGroup *commitBatch
}

func newWriter(server *Server) *writer { return &writer{server: server, commitStartedAt: clock.Never} }

func (w *writer) handleWrite(conn rpc.Conn, request *wire.Write) {
	if err := w.checkWrite(request); err != nil {
		w.server.refuseWrite(requester{conn: conn, id: request.ID}, err.Error())
		return
	}
	value := request.Value
	if request.IsDelete {
		value = nil
	}
	data, keySize := w.copyWrite(request.Key, value), len(request.Key)
	open := w.getOpenGroup()
	open.writes = append(open.writes, Write{Key: data[:keySize], Value: data[keySize:], IsDelete: request.IsDelete, Condition: request.Condition})
	if count := len(open.requesters); count == 0 || open.requesters[count-1].conn != conn {
		open.burstCount++
	}
	open.requesters = append(open.requesters, requester{conn: conn, id: request.ID})
	open.byteCount += len(data)
	w.backlog.addWrite(len(data))
	w.scheduleCommit()
}

// copyWrite returns key followed by value. Small writes share an allocation.
func (w *writer) copyWrite(key, value []byte) []byte {
	size := len(key) + len(value)
	if size > slabBytes/8 {
		return slices.Concat(key, value)
	}
	if size > len(w.slab) {
		w.slab = make([]byte, slabBytes)
	}
	data := append(append(w.slab[:0:size], key...), value...)
	w.slab = w.slab[size:]
	return data
}

func (s *Server) refuseWrite(client requester, reason string) {
	s.metrics.refusedWrites.Inc()
	retryAfter := writeRetryAfter/2 + time.Duration(s.env.Random().Int64N(int64(writeRetryAfter)))
	client.conn.Send(&wire.WriteReply{ID: client.id, Status: wire.WriteRefused, IsClosing: s.drain.isStarted || s.isStandby(), RetryAfter: retryAfter, Reason: reason})
}

func (s *Server) checkWrite(request *wire.Write) error {
	if err := cmp.Or(s.checkKey(request.Key), keyspace.CheckValueSize(len(request.Value)), s.checkWritable()); err != nil {
		return err
	}
	if request.Deadline != 0 && s.env.Now() >= clock.Instant(request.Deadline) {
		return errWriteExpired
	}
	if s.publisher.isLeaderless() {
		return errLeaderless
	}
	return nil
}

func (w *writer) checkWrite(request *wire.Write) error {
	if err := w.server.checkWrite(request); err != nil || len(w.groups) == 0 {
		return err
	}
	return w.backlog.checkCapacity(w.server.env.Now().Sub(w.groups[0].openedAt))
}

func (w *writer) getOpenGroup() *commitBatch {
	if len(w.groups) > 0 {
		if last := w.groups[len(w.groups)-1]; !last.isSealed && len(last.writes) < maxGroupWrites && last.byteCount < maxGroupBytes {
			return last
		}
	}
	open := &commitBatch{openedAt: w.server.env.Now()}
	if spare := w.spareGroup; spare != nil {
		open.writes, open.requesters, w.spareGroup = spare.writes[:0], spare.requesters[:0], nil
	}
	w.groups = append(w.groups, open)
	return open
}

func (w *writer) scheduleCommit() {
	if w.isCommitting || w.committedGroupCount == len(w.groups) {
		return
	}
	env := w.server.env
	interval := min(max(time.Duration(w.groups[w.committedGroupCount].burstCount)*commitIntervalPerBurst, commitInterval), maxCommitInterval)
	if delay := w.commitStartedAt.Add(interval).Sub(env.Now()); delay <= 0 || w.committedGroupCount == 0 {
		w.isCommitting = true
		env.Defer(w.startCommit)
	} else if !w.isTimerSet {
		w.isTimerSet = true
		env.After(delay, func() {
			w.isTimerSet = false
			w.scheduleCommit()
		})
	}
}

func (w *writer) startCommit() {
	if w.server.failure != nil {
		return
	}
	env, next := w.server.env, w.groups[w.committedGroupCount]
	next.isSealed, w.commitStartedAt = true, env.Now()
	w.onPublish, w.onRequestedRecord = w.onRequestedRecord, nil
	var batches []Batch
	var err error
	env.Go(func() { batches, err = w.server.backend.Commit(next.writes) }, func() {
		if err != nil {
			// The outcome is unknown, so these writes get no reply.
			w.server.fail(fmt.Errorf("commit %d writes: %w", len(next.writes), err))
			return
		}
		w.server.metrics.commitSeconds.Observe(env.Now().Sub(w.commitStartedAt).Seconds())
		w.committedGroupCount++
		next.lastIndex = batches[len(batches)-1].Last
		w.finishCommit(batches)
	})
}

func (w *writer) finishCommit(batches []Batch) {
	w.isCommitting = false
	w.server.publisher.publishBatches(batches)
	if w.onPublish != nil {
		w.onPublish()
	}
	w.scheduleCommit()
}

func (w *writer) acknowledgeWrites() {
	sequenced := w.server.publisher.sequenced
	reply := &wire.WriteReply{
		WrittenAt:      keyspace.Offset{LogID: w.server.publisher.logID},
		IsInvalidation: w.server.options.IsInvalidationOnly,
	}
	groupCount := 0
	for _, oldest := range w.groups[:w.committedGroupCount] {
		if oldest.lastIndex > sequenced {
			break
		}
		unmetCount := 0
		for index, client := range oldest.requesters {
			write := &oldest.writes[index]
			reply.ID, reply.Version, reply.WrittenAt.Index, reply.Existed = client.id, write.Version, write.Index, write.Existed
			if reply.Status = wire.WriteSequenced; write.IsUnmet {
				reply.Status = wire.WriteUnmet
				unmetCount++
			}
			client.conn.Send(reply)
		}
		w.backlog.removeWrites(len(oldest.writes), oldest.byteCount)
		w.server.metrics.sequencedWrites.Add(float64(len(oldest.writes) - unmetCount))
		w.server.metrics.unmetWrites.Add(float64(unmetCount))
		clear(oldest.writes)
		clear(oldest.requesters)
		w.spareGroup = oldest
		groupCount++
	}
	w.groups = slices.Delete(w.groups, 0, groupCount)
	w.committedGroupCount -= groupCount
	w.scheduleCommit()
}

func (w *writer) requestRecord(onPublish func()) { w.onRequestedRecord = onPublish }

func (w *writer) commitNoOp() {
	w.isCommitting, w.onPublish, w.onRequestedRecord = true, w.onRequestedRecord, nil
	var batches []Batch
	var err error
	w.server.env.Go(func() { batches, err = w.server.backend.CommitNoOp() }, func() {
		if err != nil {
			w.server.fail(fmt.Errorf("commit a no-op record: %w", err))
			return
		}
		w.finishCommit(batches)
	})
}

func (w *writer) handleTick() {
	if w.onRequestedRecord != nil && !w.isCommitting && w.server.CheckReady() == nil {
		w.commitNoOp()
	}
	w.backlog.handleTick()
	w.server.metrics.backlogWrites.Set(float64(w.backlog.writeCount))
}

func (w *writer) hasPendingWrites() bool { return len(w.groups) > 0 }
