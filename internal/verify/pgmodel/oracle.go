package pgmodel

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// stalenessBound is the age from which a replaced value must not be served as fresh.
const stalenessBound = 2 * time.Second

// sourceOrigin is the source of a miss in every region.
const sourceOrigin = "origin"

const timeLayout = "15:04:05.000"

// period bounds the time in which a key had a value. Consecutive periods overlap,
// because a change is known only to lie between two samples.
type period struct {
	value string
	// latest is zero for the key's current value.
	earliest, latest time.Time
}

type keyHistory struct {
	periods []period
	// sampledAt is the start of the latest sample.
	sampledAt time.Time
	// rewrittenAt follows the latest write of the key's row.
	rewrittenAt time.Time
	// unknownWrites holds, for each write to the key's row with an unknown outcome, the texts that show its effect.
	unknownWrites []string
	// unsampledWrites holds such texts for the writes that a crash followed, with the time in which they may have been visible.
	unsampledWrites []period
	// lastReads holds the latest checked read at each server.
	lastReads map[string]*read
	// readsByVersion holds a checked read of each version, at any server.
	readsByVersion map[int64]*read
}

// read is a fresh reply. The reads of one key at one server do not overlap.
type read struct {
	server, key, value, source string
	version                    int64
	isStrict                   bool
	sentAt, repliedAt          time.Time
}

func (r *read) String() string {
	return fmt.Sprintf("%s = %s (version %d at %s from %s, strict %t, %s to %s)",
		r.key, abbreviate(r.value), r.version, r.server, r.source, r.isStrict, r.sentAt.Format(timeLayout), r.repliedAt.Format(timeLayout))
}

// abbreviate shortens each run of one token.
func abbreviate(value string) string {
	for _, token := range slices.Compact(tokenPattern.FindAllString(value, -1)) {
		if count := strings.Count(value, token); count > 10 {
			value = strings.Replace(value, strings.Repeat(token, count-1), "...", 1)
		}
	}
	return value
}

// oracle compares reads with the values that SQL has shown.
type oracle struct {
	mutex               sync.Mutex
	histories           map[string]*keyHistory
	unchecked           []read
	uncheckedConditions []conditionReply
}

func (o *oracle) getHistory(key string) *keyHistory {
	if o.histories == nil {
		o.histories = map[string]*keyHistory{}
	}
	if o.histories[key] == nil {
		o.histories[key] = &keyHistory{lastReads: map[string]*read{}, readsByVersion: map[int64]*read{}}
	}
	return o.histories[key]
}

// recordValues notes that keys had values at some instant from startedAt to endedAt.
func (o *oracle) recordValues(keys, values []string, startedAt, endedAt time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for index, key := range keys {
		h := o.getHistory(key)
		last := len(h.periods) - 1
		if last < 0 || h.periods[last].value != values[index] {
			if last >= 0 {
				h.periods[last].latest = endedAt
			}
			h.periods = append(h.periods, period{value: values[index], earliest: h.sampledAt})
		}
		for index := range h.unsampledWrites {
			h.unsampledWrites[index].latest = cmp.Or(h.unsampledWrites[index].latest, endedAt)
		}
		h.sampledAt = startedAt
	}
}

// recordUnknownWrite notes a write that may apply at any later time, after which the values of keys contain one of effects.
func (o *oracle) recordUnknownWrite(keys []string, effects ...string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, key := range keys {
		h := o.getHistory(key)
		h.unknownWrites = append(h.unknownWrites, effects...)
	}
}

// recordUnsampledWrite notes a write whose effects may have been visible, and lost again, before the next sample.
func (o *oracle) recordUnsampledWrite(keys []string, effects ...string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, key := range keys {
		h := o.getHistory(key)
		for _, effect := range effects {
			h.unsampledWrites = append(h.unsampledWrites, period{value: effect, earliest: h.sampledAt})
		}
	}
}

// isFromUnknownWrite reports whether a write with an unknown outcome can have given key its value.
func (o *oracle) isFromUnknownWrite(key, value string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.getHistory(key).isFromUnknownWrite(value)
}

func (h *keyHistory) isFromUnknownWrite(value string) bool {
	return slices.ContainsFunc(h.unknownWrites, func(effect string) bool { return strings.Contains(value, effect) })
}

func (o *oracle) recordRead(r read) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unchecked = append(o.unchecked, r)
}

// checkReads checks the reads that ended before sampledAt, from which every table must have been sampled.
func (o *oracle) checkReads(sampledAt time.Time) (checkedCount int, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var remaining []read
	for _, r := range o.unchecked {
		if !r.repliedAt.Before(sampledAt) {
			remaining = append(remaining, r)
			continue
		}
		h := o.getHistory(r.key)
		if err := h.checkValue(&r); err != nil {
			return checkedCount, err
		}
		if err := h.checkVersion(&r); err != nil {
			return checkedCount, err
		}
		checkedCount++
	}
	o.unchecked = remaining
	return checkedCount, o.checkConditionsLocked(sampledAt)
}

// isAllowedFor reports whether r may return what the key had during p.
func (p *period) isAllowedFor(r *read) bool {
	oldest := r.sentAt.Add(-stalenessBound)
	if r.isStrict {
		oldest = r.sentAt
	}
	return !p.earliest.After(r.repliedAt) && (p.latest.IsZero() || !p.latest.Before(oldest))
}

func (h *keyHistory) checkValue(r *read) error {
	var allowed []period
	for _, p := range slices.Backward(h.periods) {
		if !p.isAllowedFor(r) {
			continue
		}
		if p.value == r.value {
			return nil
		}
		allowed = append(allowed, p)
	}
	if slices.ContainsFunc(h.unsampledWrites, func(p period) bool { return p.isAllowedFor(r) && strings.Contains(r.value, p.value) }) {
		return nil
	}
	// A late write that the next transaction overwrites at once appears in no sample.
	if len(allowed) > 1 && h.isFromUnknownWrite(r.value) {
		return nil
	}
	text := "SQL had not shown that value"
	for _, p := range h.periods {
		if p.value == r.value && p.earliest.Before(r.repliedAt) {
			text = "that value was replaced by " + p.latest.Format(timeLayout)
		}
	}
	for _, p := range allowed[:min(len(allowed), 3)] {
		text += fmt.Sprintf("; expected %s (since %s)", abbreviate(p.value), p.earliest.Format(timeLayout))
	}
	return fmt.Errorf("wrong answer: %v: %s", r, text)
}

// checkVersion compares r with the earlier reads, and adds it to them.
func (h *keyHistory) checkVersion(r *read) error {
	if previous := h.lastReads[r.server]; previous != nil && r.version < previous.version {
		return fmt.Errorf("version decreased: %v after %v", r, previous)
	}
	if other := h.readsByVersion[r.version]; other != nil && r.value != other.value {
		return fmt.Errorf("two values at one version: %v and %v", r, other)
	}
	h.lastReads[r.server] = r
	h.readsByVersion[r.version] = r
	return nil
}

// checkVersionsKept requires that no key of earlierReads has had a new version since, unless its value has changed.
func (o *oracle) checkVersionsKept(earlierReads []*read) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, earlier := range earlierReads {
		h := o.getHistory(earlier.key)
		if r := h.lastReads[earlier.server]; r.version != earlier.version && r.value == earlier.value && !h.rewrittenAt.After(earlier.sentAt) {
			return fmt.Errorf("not isolated: an unchanged key was discarded: %v after %v", r, earlier)
		}
	}
	return nil
}

// recordRewrite notes that a transaction has written the row of keys, which may give them new versions with the same values.
func (o *oracle) recordRewrite(keys []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, key := range keys {
		o.getHistory(key).rewrittenAt = time.Now()
	}
}

func (o *oracle) listCurrentValues(keys []string) (values []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, key := range keys {
		periods := o.getHistory(key).periods
		values = append(values, periods[len(periods)-1].value)
	}
	return values
}

// listLastReads returns the latest checked read of each of keys at each server.
func (o *oracle) listLastReads(keys []string) (reads []*read) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, key := range keys {
		lastReads := o.getHistory(key).lastReads
		for _, server := range slices.Sorted(maps.Keys(lastReads)) {
			reads = append(reads, lastReads[server])
		}
	}
	return reads
}
