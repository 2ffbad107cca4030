package cdc

import (
	"context"
	"slices"
	"sync"

	"example.com/lodestar/internal/task"
)

// maxQueuedTransactions bounds the queue to the applier.
const maxQueuedTransactions = 8192

// Sink takes the transactions of one stream. Several may be open at once. Only the task of Stream.Receive uses it.
type Sink struct {
	scheduler task.Scheduler
	limits    *limitHolder
	scratch   *scratchDirectory
	session   *session
	queue     *transactionQueue
	// resumed is the cursor at the start of the stream, until the stream has repeated its anchor.
	resumed Cursor
	open    []*Transaction
	// lastSpill, unless nil, is closed once the changes of the last spillTransaction have left memory.
	lastSpill <-chan struct{}
}

// BeginTransaction returns a transaction that stays open until Commit, Abort or the end of the stream.
func (s *Sink) BeginTransaction(id TransactionID) *Transaction {
	t := &Transaction{ID: id, sink: s, spillBytes: s.limits.Load().SpillBytes}
	s.open = append(s.open, t)
	return t
}

// SetPosition precedes the Commit of t, and may precede its changes. The stream must not pass the anchor without repeating it.
func (s *Sink) SetPosition(t *Transaction, committed Position) error {
	t.position, t.isRepeated = committed, s.resumed.includes(committed)
	if anchor := s.resumed.Anchor; !anchor.IsZero() && committed.Sequence >= anchor.Sequence {
		if committed != anchor {
			return ErrDiscontinuous
		}
		s.resumed = Cursor{}
	}
	return nil
}

// Suspend is called when the stream turns from t to other transactions. It bounds the memory of all open ones together.
func (s *Sink) Suspend(t *Transaction) error {
	byteCount := 0
	for _, open := range s.open {
		byteCount += open.byteCount
	}
	if byteCount > MaxQueuedBytes && t.byteCount > 0 && t.batch == nil {
		s.spillTransaction(t)
	}
	return t.spillErr
}

// spillTransaction starts to move the changes of t to disk. It waits for the previous call's, so a slow disk holds back the stream.
func (s *Sink) spillTransaction(t *Transaction) {
	if s.lastSpill != nil {
		s.scheduler.Wait(task.Forever, s.lastSpill)
	}
	s.lastSpill = t.spillChanges()
}

// Abort drops t, which was rolled back or has nothing of interest.
func (s *Sink) Abort(t *Transaction) {
	s.removeOpen(t)
	t.release()
}

// Commit queues t, unless the store includes it. It waits while the queue is full.
func (s *Sink) Commit(ctx context.Context, t *Transaction) error {
	if t.isRepeated || t.spillErr != nil {
		s.Abort(t)
		return t.spillErr
	}
	if err := s.queue.addTransaction(ctx, t); err != nil {
		return err
	}
	s.removeOpen(t)
	return nil
}

func (s *Sink) removeOpen(t *Transaction) {
	index := slices.Index(s.open, t)
	s.open = slices.Delete(s.open, index, index+1)
}

// release frees the transactions that the applier has not taken.
func (s *Sink) release() {
	for _, t := range slices.Concat(s.open, s.queue.transactions) {
		t.release()
	}
}

// transactionQueue carries commits from one producer to the applier. A transaction holds its bytes until it is applied or on disk.
type transactionQueue struct {
	scheduler task.Scheduler
	// added is set when the queue stops being empty, and freed when a waiting producer may have room.
	added, freed task.Notifier

	mutex         sync.Mutex // guards the fields below
	transactions  []*Transaction
	reservedBytes int
	isFull        bool
}

func newTransactionQueue(scheduler task.Scheduler) *transactionQueue {
	return &transactionQueue{scheduler: scheduler, added: task.NewNotifier(), freed: task.NewNotifier()}
}

func (q *transactionQueue) addTransaction(ctx context.Context, t *Transaction) error {
	for !q.addIfRoom(t) {
		if q.scheduler.Wait(task.Forever, q.freed, ctx.Done()) == 1 {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (q *transactionQueue) addIfRoom(t *Transaction) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isFull = len(q.transactions) == maxQueuedTransactions || q.reservedBytes+t.getQueuedBytes() > MaxQueuedBytes; q.isFull {
		return false
	}
	t.reservedBytes = t.getQueuedBytes()
	q.reservedBytes += t.reservedBytes
	if q.transactions = append(q.transactions, t); len(q.transactions) == 1 {
		q.added.Notify()
	}
	return true
}

func (q *transactionQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.transactions)
}

// takeTransaction must follow a getLength above 0.
func (q *transactionQueue) takeTransaction() *Transaction {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	t := q.transactions[0]
	q.transactions[0], q.transactions = nil, q.transactions[1:]
	if q.isFull {
		q.freed.Notify()
	}
	return t
}

func (q *transactionQueue) releaseBytes(byteCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reservedBytes -= byteCount; q.isFull {
		q.freed.Notify()
	}
}
