package pgmodel

import (
	"fmt"
	"regexp"
	"slices"
	"time"
)

// confirmationTimeout is how long a restore waits for the origins' requests before its nested steps run.
const confirmationTimeout = 5 * time.Second

var confirmationPattern = regexp.MustCompile(`COMMENT ON PUBLICATION \S+ IS 'restored \w+'`)

// historyEvents records what the current top-level step has done to the database's history.
type historyEvents struct {
	hasRestored, hasRestarted, hasPromoted, hasDroppedSlot, hasReplacedLog bool
	// hasLostSlot is true after the promotion of a standby that may be unable to continue the stream.
	hasLostSlot bool
	// confirmations holds the statements that have run.
	confirmations []string
}

// mayNeedConfirmation reports whether docs/postgres.md allows an origin to ask for one. After any other step, that request fails the recovery.
func (e *historyEvents) mayNeedConfirmation() bool {
	return e.hasRestored || e.hasRestarted && (e.hasLostSlot || e.hasDroppedSlot || e.hasReplacedLog) || e.hasPromoted && e.hasReplacedLog
}

// confirmHistory runs the new statements that the status asks for, and counts those that succeeded. The caller retries.
func (s *schedule) confirmHistory() (confirmedCount int) {
	// Without --wait, the command succeeds for an unready fleet, and runCommand drops its output.
	for _, statement := range confirmationPattern.FindAllString(fmt.Sprint(s.fleet.runCommand(s.ctx, "status", "--wait", "1ms")), -1) {
		if slices.Contains(s.history.confirmations, statement) {
			continue
		}
		_, err := runQuery(s.ctx, s.cluster.primary.Load(), statement)
		if s.logger.Info("confirmed the history", "error", err); err == nil {
			s.history.confirmations = append(s.history.confirmations, statement)
			confirmedCount++
		}
	}
	s.options.Statistics.addCheckCount("confirmed histories", confirmedCount)
	return confirmedCount
}
