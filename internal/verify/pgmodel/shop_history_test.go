package pgmodel

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// latencyGoal is the time from a page's scheduled start within which its reads should be answered.
const latencyGoal = 250 * time.Millisecond

// shopPage is a line of a shopper's output. Its times are Unix nanoseconds.
type shopPage struct {
	ScheduledAt, SentAt, RepliedAt int64
	Replies                        []struct {
		Key, Value, Source, Error string
		Version                   int64
	}
}

// shopCounts describes the reads of one family in one phase.
type shopCounts struct {
	offered, lost, late, fromOrigin int
	maxLatency                      time.Duration
	firstError                      string
	// firstErrorWithoutStall describes the first lost read that no stall of the machine preceded.
	firstErrorWithoutStall string
}

// shopPhase is the period of one step. It has the reads that were answered before the next one started.
type shopPhase struct {
	*shopStep
	startedAt time.Time
	counts    map[*shopFamily]*shopCounts
}

// shopHistory records the sellers' commits while the trial runs, and checks the shoppers' reads afterwards.
type shopHistory struct {
	oracle oracle
	stalls stallMonitor
	// cents is the history of every price's decimal places, which only a repricing changes.
	cents  keyHistory
	phases []*shopPhase
}

func (h *shopHistory) startPhase(step *shopStep) {
	phase := &shopPhase{shopStep: step, startedAt: time.Now(), counts: map[*shopFamily]*shopCounts{}}
	for _, f := range shopFamilies {
		phase.counts[f] = &shopCounts{}
	}
	h.phases = append(h.phases, phase)
}

func (h *shopHistory) findPhaseIndex(at time.Time) int {
	index, _ := slices.BinarySearchFunc(h.phases, at, func(p *shopPhase, at time.Time) int { return p.startedAt.Compare(at) })
	return max(index-1, 0)
}

func (h *shopHistory) getKeyHistory(key string) *keyHistory {
	history := h.oracle.getHistory(key)
	if len(history.periods) == 0 {
		f, productID := parseShopKey(key)
		history.periods = []period{{value: fmt.Sprintf(f.valueFormat, productID)}}
	}
	return history
}

// recordCommit notes a commit of value that was sent at sentAt, and has just been acknowledged.
func (h *keyHistory) recordCommit(value string, sentAt time.Time) {
	h.periods[len(h.periods)-1].latest = time.Now()
	h.periods = append(h.periods, period{value: value, earliest: sentAt})
}

func (h *shopHistory) recordUpdate(key, value string, sentAt time.Time) {
	h.oracle.mutex.Lock()
	defer h.oracle.mutex.Unlock()
	h.getKeyHistory(key).recordCommit(value, sentAt)
}

// checkPages checks and counts the output of the shopper at a gateway.
func (h *shopHistory) checkPages(gateway string, output io.Reader) error {
	for decoder := json.NewDecoder(output); decoder.More(); {
		var page shopPage
		if err := decoder.Decode(&page); err != nil {
			return fmt.Errorf("decode the output of the shopper at %s: %w", gateway, err)
		}
		if err := h.checkPage(gateway, &page); err != nil {
			return err
		}
	}
	return nil
}

func (h *shopHistory) checkPage(gateway string, page *shopPage) error {
	sentAt, repliedAt := time.Unix(0, page.SentAt), time.Unix(0, page.RepliedAt)
	latency := time.Duration(page.RepliedAt - page.ScheduledAt)
	for _, reply := range page.Replies {
		f, _ := parseShopKey(reply.Key)
		counts := h.phases[h.findPhaseIndex(repliedAt)].counts[f]
		counts.offered++
		counts.maxLatency = max(counts.maxLatency, latency)
		if reply.Error != "" {
			counts.lost++
			description := fmt.Sprintf("%s at %s, %s: %s", reply.Key, gateway, repliedAt.Format(timeLayout), reply.Error)
			counts.firstError = cmp.Or(counts.firstError, description)
			if !h.stalls.hasRecentStall(repliedAt) {
				counts.firstErrorWithoutStall = cmp.Or(counts.firstErrorWithoutStall, description)
			}
			continue
		}
		if latency > latencyGoal {
			counts.late++
		}
		if reply.Source == sourceOrigin {
			counts.fromOrigin++
		}
		r := &read{server: gateway, key: reply.Key, value: reply.Value, source: reply.Source, version: reply.Version, sentAt: sentAt, repliedAt: repliedAt}
		if err := h.checkRead(f, r); err != nil {
			return err
		}
	}
	return nil
}

func (h *shopHistory) checkRead(f *shopFamily, r *read) error {
	number, cents := *r, *r
	if f == priceFamily {
		number.value, cents.value, _ = strings.Cut(r.value, ".")
		if err := h.cents.checkValue(&cents); err != nil {
			return fmt.Errorf("cents: %w", err)
		}
	}
	history := h.getKeyHistory(r.key)
	previous := history.lastReads[r.server]
	isUnchanged := previous != nil && len(history.periods) == 1 && r.value == previous.value
	if isUnchanged && r.version != previous.version && !h.mayHaveDiscarded(f, previous.sentAt, r.repliedAt) {
		return fmt.Errorf("not isolated: an unchanged key was discarded: %v after %v", r, previous)
	}
	return cmp.Or(history.checkValue(&number), history.checkVersion(r))
}

func (h *shopHistory) mayHaveDiscarded(f *shopFamily, from, to time.Time) bool {
	return slices.ContainsFunc(h.phases[h.findPhaseIndex(from):h.findPhaseIndex(to)+1], func(p *shopPhase) bool { return p.discarded == f })
}

// checkAvailability returns an error if the families that a step does not affect are not warm,
// have lost a read without a stall of the machine, or have lost over maxLostShare of their reads.
func (h *shopHistory) checkAvailability(maxLostShare float64) (losses error) {
	offeredCount, lostCount := 0, 0
	for _, phase := range h.phases {
		for _, f := range shopFamilies {
			counts := phase.counts[f]
			if slices.Contains(phase.affected, f) {
				continue
			}
			if counts.offered == counts.lost {
				return fmt.Errorf("%s: no read of %s was answered: %s", phase.name, f.name, counts.firstError)
			}
			if counts.fromOrigin > 0 {
				return fmt.Errorf("%s: %d reads of %s needed the origin, expected a warm cache", phase.name, counts.fromOrigin, f.name)
			}
			if counts.firstErrorWithoutStall != "" {
				return fmt.Errorf("%s: %s lost %d reads, and without a stall of the machine %s", phase.name, f.name, counts.lost, counts.firstErrorWithoutStall)
			}
			offeredCount += counts.offered
			lostCount += counts.lost
			if counts.lost > 0 {
				losses = errors.Join(losses, fmt.Errorf("%s: %s lost %d reads, first %s", phase.name, f.name, counts.lost, counts.firstError))
			}
		}
	}
	if float64(lostCount) <= maxLostShare*float64(offeredCount) {
		return nil
	}
	return losses
}

func (h *shopHistory) formatCounts(endedAt time.Time) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintf(table, "\nSTEP\tDURATION\tFAMILY\tAFFECTED\tREADS\tLOST\tOVER %v\tFROM ORIGIN\tSLOWEST\n", latencyGoal)
	for index, phase := range h.phases {
		end := endedAt
		if index+1 < len(h.phases) {
			end = h.phases[index+1].startedAt
		}
		for _, f := range shopFamilies {
			c := phase.counts[f]
			_, _ = fmt.Fprintf(table, "%s\t%.1fs\t%s\t%t\t%d\t%d\t%d\t%d\t%v\n", phase.name, end.Sub(phase.startedAt).Seconds(), f.name,
				slices.Contains(phase.affected, f), c.offered, c.lost, c.late, c.fromOrigin, c.maxLatency.Round(time.Millisecond))
		}
	}
	_ = table.Flush()
	return text.String()
}
