package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

const (
	// groupTimeout is when the origin abandons a group of writes that waits for no standby. The server then ends
	// its transaction too, because no other timeout covers a backend that awaits the rest of a request.
	groupTimeout = statementTimeout + groupLockTimeout
	// The server closes a connection whose peer has answered none of keepaliveCount probes, which takes groupTimeout.
	keepaliveCount   = 3
	keepaliveSeconds = int(groupTimeout/time.Second) / (1 + keepaliveCount)
)

var writeSettings = map[string]string{
	"lock_timeout": fmt.Sprint(lockTimeout.Milliseconds()), "statement_timeout": "2s", "tcp_user_timeout": fmt.Sprint(groupTimeout.Milliseconds()),
	"tcp_keepalives_idle": fmt.Sprint(keepaliveSeconds), "tcp_keepalives_interval": fmt.Sprint(keepaliveSeconds), "tcp_keepalives_count": fmt.Sprint(keepaliveCount),
}

var errSlowWrites = fmt.Errorf("earlier writes took over %v; each conditional write, and each SET of a table with a statement trigger or rule, needs two round trips to PostgreSQL", groupLockTimeout)

// writer holds the connection that carries writes in order, and those that help it with batches.
type writer struct {
	// wasUsed is set by each write. renewals has a receiver while the connection is idle and has expired.
	wasUsed  atomic.Bool
	renewals chan chan struct{}

	session *session
	// extraDemand has an element if batches have queued since extraConnections were opened.
	extraDemand chan struct{}

	mutex sync.Mutex // guards the fields below
	// writeConnection is nil unless the writer is open.
	*writeConnection
	extraConnections []*writeConnection
	locks            *lockWaits
	// isExclusive is set once the writers of earlier sessions have exited.
	isExclusive bool
}

func newWriter(s *session) *writer {
	return &writer{renewals: make(chan chan struct{}), extraDemand: make(chan struct{}, 1), session: s, locks: newLockWaits()}
}

func (w *writer) open() (err error) {
	if w.writeConnection, err = w.session.openWriteConnection(); err != nil {
		return err
	}
	w.session.registerConnection(w.conn, nil)
	return nil
}

// close waits until the connection is unused. The session must have ended.
func (w *writer) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeConnection = nil
}

// sendWrites returns an error only if the connection is unusable.
func (w *writer) sendWrites(writes []*pendingWrite) error {
	w.awaitRenewal()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.writeConnection == nil {
		return cdc.ErrDisconnected
	}
	ctx, cancel := context.WithCancel(w.session.ctx)
	defer cancel()
	processIDs := []uint32{w.conn.PID()}
	for _, extra := range w.extraConnections {
		processIDs = append(processIDs, extra.conn.PID())
	}
	defer time.AfterFunc(groupTimeout, func() { w.cancelUnlessReplicating(ctx, processIDs, cancel) }).Stop()
	if err := w.terminateEarlierWriters(ctx); err != nil || !w.isExclusive {
		for _, write := range writes {
			write.Reject(wire.WriteRefused, errEarlierWriter)
		}
		return err
	}
	w.locks.dropExpired(time.Now())
	go w.locks.sampleBackend(ctx, w.session, processIDs[0])
	var accepted []*pendingWrite
	probedFamilies := map[*mapping.Family]bool{}
	for _, write := range writes {
		if err := w.prepareWrite(ctx, write, probedFamilies); err != nil {
			return err
		}
		if !write.IsRejected() {
			accepted = append(accepted, write)
		}
	}
	if err := cmp.Or(w.selectBatchable(ctx, accepted), w.convertDeadlines(ctx, accepted)); err != nil {
		return err
	}
	return newWriteGroup(w, accepted).run(ctx)
}

// selectBatchable sets isBatchable and batchLockCount. It returns an error only if the connection is unusable.
func (w *writer) selectBatchable(ctx context.Context, writes []*pendingWrite) error {
	if len(writes) < minBatchWrites {
		return nil
	}
	for _, write := range writes {
		if write.template.canBatch {
			rules, err := w.loadBatchRules(ctx, write.family)
			if err != nil {
				return write.recordError(err)
			}
			write.isBatchable, write.batchLockCount = rules.IsAllowed, rules.LockCount
		}
	}
	return nil
}

// convertDeadlines sets the serverDeadline of writes, which can wait in the server's socket for as long as an earlier one waits for a
// standby. The server reads its clock before the reply arrives, so any delay makes a deadline earlier.
func (w *writer) convertDeadlines(ctx context.Context, writes []*pendingWrite) error {
	if !slices.ContainsFunc(writes, func(write *pendingWrite) bool { return write.Deadline != 0 }) {
		return nil
	}
	text, err := queryText(ctx, w.conn, "SELECT "+mapping.ClockExpression)
	serverMicroseconds, parseErr := strconv.ParseInt(text, 10, 64)
	now := clock.Now()
	for _, write := range writes {
		if write.Deadline == 0 {
			continue
		}
		if write.serverDeadline = serverMicroseconds + write.Deadline.Sub(now).Microseconds(); write.Deadline <= now {
			write.Reject(wire.WriteRefused, fmt.Errorf("%s: %s", write.family.TableName, mapping.RollbackExpired))
		}
	}
	return cmp.Or(err, parseErr)
}

// cancelUnlessReplicating calls cancel unless one of the writer's backends waits for a synchronous standby. A timeout ends the session, and with it all reads.
func (w *writer) cancelUnlessReplicating(ctx context.Context, processIDs []uint32, cancel func()) {
	defer cancel()
	for {
		isReplicating, _ := w.session.cancelProbe.queryText(w.session.ctx, "SELECT bool_or(wait_event = 'SyncRep') FROM "+activityView+" WHERE pid = ANY ($1::int8[])", mapping.FormatNumbers(processIDs))
		if isReplicating != "t" || clock.Sleep(ctx, statementTimeout) != nil {
			break
		}
	}
	_ = clock.Sleep(ctx, groupLockTimeout) // If the standby has just returned, the group's other writes still run.
}

// prepareWrite sets the write's statements or its rejection. It returns an error only if the connection is unusable.
func (w *writer) prepareWrite(ctx context.Context, write *pendingWrite, probedFamilies map[*mapping.Family]bool) error {
	if write.IsRejected() {
		return nil
	}
	if err := w.session.writeFailures.CheckUnlocked(write.Family); err != nil {
		write.Reject(wire.WriteRefused, err)
		return nil
	}
	if !w.locks.admitWrite(write, lockTimeout) {
		return nil
	}
	template := w.getTemplate(write)
	write.template = template
	var err error
	if !probedFamilies[write.family] {
		probedFamilies[write.family] = true
		// Parsing takes the table's lock, so a locked table costs one timeout instead of one per write.
		_, err = w.parseStatement(ctx, "", &template.change, write.lockTimeout)
	}
	statements := []*writeStatement{&template.check, &template.beforeProbe}
	// The generic plan of a prepared statement would lock every partition.
	if len(write.family.Table.Members) == 1 {
		statements = append(statements, &template.message, &template.change, &template.undeleted, &template.probe, &template.insert, &template.afterProbe)
	}
	for _, statement := range statements {
		if err == nil {
			err = w.prepareStatement(ctx, statement, write.lockTimeout)
		}
	}
	if err := write.recordError(err); err != nil {
		return err
	}
	if w.locks.recordResult(write, time.Now()); write.isLocked {
		write.Reject(wire.WriteRefused, w.session.writeFailures.RecordFailure(write.Family, buildQueryError(write.family, err)))
	}
	return nil
}

// parseStatement waits for the statement's locks for at most timeout each.
func (c *writeConnection) parseStatement(ctx context.Context, name string, statement *writeStatement, timeout time.Duration) (*pgconn.StatementDescription, error) {
	if timeout != c.currentTimeout {
		if _, err := queryText(ctx, c.conn, buildLockTimeoutStatement(timeout)); err != nil {
			return nil, err
		}
		c.currentTimeout = timeout
	}
	return c.conn.Prepare(ctx, name, statement.Text, statement.Types)
}

func buildLockTimeoutStatement(timeout time.Duration) string {
	return fmt.Sprint("SET lock_timeout = ", timeout.Milliseconds())
}

// runPipeline applies each of writes in its own transaction, in one round trip for each maxUnreadLockWait, and up to two more for each write with a probe.
// It returns the prefix for which the group had time.
func (w *writer) runPipeline(ctx context.Context, writes []*pendingWrite, group *writeGroup) ([]*pendingWrite, error) {
	pipeline := &writePipeline{Pipeline: w.conn.StartPipeline(ctx), writer: w, group: group, probedStates: map[string]*origin.Write{}}
	var err error
	for index := 0; index < len(writes) && err == nil; index++ {
		if err = pipeline.sendWrite(writes[index]); group.isOutOfTime() {
			writes = writes[:index+1]
		}
	}
	if err == nil {
		pipeline.setLockTimeout(lockTimeout)
		err = pipeline.readResults()
	}
	err = errors.Join(err, pipeline.Close())
	for index := 0; index < len(writes) && err == nil; index++ {
		err = writes[index].refuseIfInserted(ctx, w.conn)
	}
	return writes, err
}

// writePipeline carries consecutive single writes, and the transactions that set their lock_timeout.
type writePipeline struct {
	*pgconn.Pipeline
	writer *writer
	group  *writeGroup
	// unread has nil for a transaction that sets lock_timeout.
	unread         []*pendingWrite
	unreadLockWait time.Duration
	// probedStates holds the states that have failed a condition since the last change was sent. The group's later
	// writes had been received by then, so they can fail on the same state. Most of those to a contended key do.
	probedStates map[string]*origin.Write
}

func (p *writePipeline) sendWrite(write *pendingWrite) error {
	if write.IsRejected() {
		return nil
	}
	if state := p.probedStates[string(write.Key)]; state != nil && write.Condition != nil && write.CanFailOn(state) {
		write.CheckCondition(state, nil)
		return nil
	}
	if p.unreadLockWait >= maxUnreadLockWait {
		if err := p.readResults(); err != nil {
			return err
		}
	}
	if !p.writer.locks.admitWrite(write, p.group.fullTimeout) {
		return nil
	}
	p.setLockTimeout(write.lockTimeout)
	if write.template.probe.Text != "" {
		if err := p.readResults(); err != nil {
			return err
		}
		if time.Now().After(p.group.probeDeadline) {
			write.Reject(wire.WriteRefused, errSlowWrites)
			return nil
		}
	}
	var state *origin.Write
	if write.template.probe.Text == "" {
		write.sendTableLock(p.Pipeline)
	} else {
		var err error
		if state, err = write.probeRow(p.Pipeline); err != nil {
			return err
		}
	}
	if write.IsUnmet() {
		p.probedStates[string(write.Key)] = state
	} else {
		clear(p.probedStates) // A trigger can change any key.
	}
	if write.sendStatements(p.Pipeline, []byte(p.writer.session.token)); write.template.probe.Text != "" {
		// It has its own Sync, because after an error it must still end the block.
		p.SendQueryParams("COMMIT", nil, nil, nil, nil)
		p.SendPipelineSync()
	}
	p.unread, p.unreadLockWait = append(p.unread, write), p.unreadLockWait+write.lockTimeout
	return nil
}

// readResults reads through the end of the last write that was sent.
func (p *writePipeline) readResults() error {
	err := p.Flush()
	for p.unreadLockWait = 0; len(p.unread) > 0 && err == nil; p.unread = p.unread[1:] {
		if write := p.unread[0]; write == nil {
			_, err = readThroughSync(p.Pipeline)
		} else {
			err = write.readResults(p.Pipeline, &p.writer.warningCount)
			p.writer.locks.recordResult(write, time.Now())
		}
	}
	return err
}

func (p *writePipeline) setLockTimeout(timeout time.Duration) {
	if timeout == p.writer.currentTimeout {
		return
	}
	p.SendQueryParams(buildLockTimeoutStatement(timeout), nil, nil, nil, nil)
	p.SendPipelineSync()
	p.writer.currentTimeout, p.unread = timeout, append(p.unread, nil)
}
