package pgmodel

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// conditionReply says whether a key met a write's condition at some instant of the request.
type conditionReply struct {
	read
	// condition holds the options of SET.
	condition []any
	isMet     bool
}

// writeRowConditionally sets the column a of a row, under a condition that SQL shows to be true about half of the time.
// It is not seeded, so that it leaves a schedule's other choices as they are.
func (c *client) writeRowConditionally(ctx context.Context, t *table) error {
	ordinal, token := firstClientRow+rand.IntN(firstQuietRow-firstClientRow), c.tokens.takeToken()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.sampleCommittedLocked(ctx); err != nil {
		return err
	}
	server, key := c.drawServer(), t.keys[0][ordinal]
	values := c.oracle.listLastValues(key, 2)
	condition := [][]any{{"NX"}, {"XX"}, {"IFEQ", values[0]}, {"IFEQ", values[len(values)-1]}}[rand.IntN(4)]
	reply := conditionReply{read: read{server: server.name, key: key, value: token, isStrict: true, sentAt: time.Now()}, condition: condition}
	err := server.Do(ctx, append([]any{"LS.SET", key, token}, condition...)...).Err()
	if reply.isMet, reply.repliedAt = err == nil, time.Now(); reply.isMet || errors.Is(err, redis.Nil) {
		c.oracle.recordCondition(reply)
	}
	return c.recordWritesLocked(ctx, t, rowWrite{ordinal: ordinal, token: token, effects: []string{token, fmt.Sprintf("%x", token)}, err: err})
}

// listLastValues returns up to count values of a key that has been sampled, the current one last.
func (o *oracle) listLastValues(key string, count int) (values []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	periods := o.getHistory(key).periods
	for _, p := range periods[max(len(periods)-count, 0):] {
		values = append(values, p.value)
	}
	return values
}

func (o *oracle) recordCondition(reply conditionReply) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.uncheckedConditions = append(o.uncheckedConditions, reply)
}

// checkConditionsLocked checks the replies that arrived before sampledAt.
func (o *oracle) checkConditionsLocked(sampledAt time.Time) (err error) {
	o.uncheckedConditions = slices.DeleteFunc(o.uncheckedConditions, func(reply conditionReply) bool {
		isDue := reply.repliedAt.Before(sampledAt)
		if isDue && err == nil {
			err = o.getHistory(reply.key).checkCondition(&reply)
		}
		return isDue
	})
	return err
}

// isExplainedBy reports whether the key can have had value when the condition was decided.
func (r *conditionReply) isExplainedBy(value string) bool {
	isMet := (value == valueAbsent) == (r.condition[0] == "NX")
	if r.condition[0] == "IFEQ" {
		isMet = value != valueAbsent && value == r.condition[1]
	}
	return value != valueUndefined && isMet == r.isMet && !strings.Contains(value, r.value)
}

func (h *keyHistory) checkCondition(r *conditionReply) error {
	var allowed []string
	for _, p := range h.periods {
		if p.isAllowedFor(&r.read) {
			if r.isExplainedBy(p.value) {
				return nil
			}
			allowed = append(allowed, abbreviate(p.value))
		}
	}
	// As for a read, a late write may have had a state that no sample shows.
	if len(allowed) > 1 && len(h.unknownWrites) > 0 || slices.ContainsFunc(h.unsampledWrites, func(p period) bool {
		return p.isAllowedFor(&r.read) && !strings.Contains(p.value, r.value) && p.value != fmt.Sprintf("%x", r.value)
	}) {
		return nil
	}
	return fmt.Errorf("wrong answer: the condition %.100q of the write %v was met: %t, but SQL showed %q", r.condition, &r.read, r.isMet, allowed)
}
