package resp

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
)

const (
	// inlineBufferBytes of input and of output are part of every connection's
	// fixed cost. They serve small commands without any reservation.
	inlineBufferBytes = 256
	// A turn may leave 1/loanDivisor of the available memory in the loop's buffers.
	loanDivisor = 8
)

// reservation is the outcome of a request for memory.
type reservation uint8

const (
	reservationGranted reservation = iota
	// reservationBlocked may be granted once this connection's replies are sent.
	reservationBlocked
	// reservationStarved may be granted once other connections release memory.
	reservationStarved
	reservationTimedOut
	// reservationTooLarge can never be granted on this node.
	reservationTooLarge
)

// memory is a connection's part of the buffer limit.
type memory struct {
	reads, writes quota.Account
	// current is the account of the latest command. It also pays for the input behind that command.
	current *quota.Account
	// starvedAt is when reservations began to fail, or 0.
	starvedAt   clock.Instant
	lastOutcome reservation
}

func (m *memory) initialize(bufferLimit *frontend.BufferLimit) {
	m.reads.BufferLimit, m.writes.BufferLimit, m.current = bufferLimit, bufferLimit.ForWrites(), &m.reads
}

// selectAccount makes the account of definition, which may be nil, the current one.
func (m *memory) selectAccount(definition *command) {
	m.current = &m.reads
	if definition != nil && definition.isWrite() {
		m.current = &m.writes
	}
}

// reserveRequired reserves memory without which the connection cannot progress. The caller
// retries after getRetryDelay, and so waits once per shortage, not once per command.
func (m *memory) reserveRequired(account *quota.Account, size int) reservation {
	if size == 0 || account.Reserve(size) {
		m.starvedAt, m.lastOutcome = 0, reservationGranted
		return m.lastOutcome
	}
	// Large commands take turns. A limit without room for a small one is an overload.
	now, maxWait := clock.Now(), quota.MaxWait
	if size <= maxPooledBytes {
		maxWait = flow.TargetQueueDelay
	}
	if m.starvedAt == 0 {
		m.starvedAt = now
	}
	m.lastOutcome = reservationStarved
	if now.Sub(m.starvedAt) > maxWait {
		m.lastOutcome = reservationTimedOut
	}
	return m.lastOutcome
}

func (m *memory) isWaiting() bool { return m.lastOutcome == reservationStarved }

// getRetryDelay grows with the wait, so that thousands of waiting connections cost little.
func (m *memory) getRetryDelay() time.Duration {
	return quota.PollInterval + clock.Now().Sub(m.starvedAt)/4
}

func (m *memory) getMaxBytes() int { return int(m.reads.BufferLimit.GetLimitBytes() * 3 / 4) }

func (m *memory) releaseAll() {
	m.reads.ReleaseAll()
	m.writes.ReleaseAll()
}

// getLoanBytes returns how much of a loop's buffer a connection may use. What a turn leaves
// there is charged to account afterwards, when it can no longer be refused.
func getLoanBytes(account *quota.Account) int {
	return max(int(account.BufferLimit.GetAvailableBytes()/loanDivisor), inlineBufferBytes)
}
