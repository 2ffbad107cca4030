package flow

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// messageBurst is the time whose messages a MessageBudget allows at once.
const messageBurst = 16 * time.Millisecond

// MessageBudget decides whether a sender must batch. It is charged with the
// messages that sending at once would take, whether or not they are sent. A light
// load therefore never waits, and a heavy one stays batched at far below the budget.
// The zero value is ready.
type MessageBudget struct {
	// backlog is the time that the budget needs, from chargedAt, to cover the demand.
	backlog   time.Duration
	chargedAt clock.Instant
}

// RecordDemand charges one message to a budget of one per spacing.
func (b *MessageBudget) RecordDemand(now clock.Instant, spacing time.Duration) {
	b.backlog, b.chargedAt = min(b.getBacklog(now)+spacing, 2*messageBurst), now
}

// IsExceeded reports whether messages must wait for their batch.
func (b *MessageBudget) IsExceeded(now clock.Instant) bool { return b.getBacklog(now) > messageBurst }

func (b *MessageBudget) getBacklog(now clock.Instant) time.Duration {
	return max(b.backlog-now.Sub(b.chargedAt).Abs(), 0)
}
