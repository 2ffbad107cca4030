package pgmodel

import (
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"
)

// confirmationTimeout is how long a restore waits for the origins' requests before its nested steps run.
const confirmationTimeout = 5 * time.Second

// primaryRunQuery returns the fields of a primaryRun, with the time in Unix microseconds.
const primaryRunQuery = timelineQuery + " || ' ' || coalesce((extract(epoch FROM pg_last_xact_replay_timestamp()) * 1000000)::int8, 0)"

// recordPrimary adds the primary's run to each shard's history.
func (s *schedule) recordPrimary() error {
	s.confirmations = nil // The new primary may lack them.
	text, err := runQuery(s.ctx, s.cluster.primary.Load(), primaryRunQuery)
	if err != nil {
		return err
	}
	var run primaryRun
	var replayedUnixMicro int64
	if _, err := fmt.Sscanf(text, "%x %d", &run.timeline, &replayedUnixMicro); err != nil {
		return fmt.Errorf("parse the primary's timeline and replay time %q: %w", text, err)
	}
	if replayedUnixMicro != 0 {
		run.replayedAt = time.UnixMicro(replayedUnixMicro)
	}
	s.logger.Info("new run of the primary", "timeline", run.timeline, "replayed_at", run.replayedAt)
	for _, current := range s.fleet.shards {
		current.history.recordPrimary(run)
	}
	return nil
}

func (s *schedule) recordLostPositions() {
	for _, current := range s.fleet.shards {
		current.history.recordLostPosition()
	}
}

// readStatus returns the output of lodestar status, unless the fleet is ready.
func (s *schedule) readStatus() string {
	// Without --wait, the command succeeds for an unready fleet, and runCommand drops its output.
	return fmt.Sprint(s.fleet.runCommand(s.ctx, "status", "--wait", "1ms"))
}

// confirmHistory runs the new statements that the status asks for, where the documentation allows that request.
// It counts those that succeeded. The caller retries.
func (s *schedule) confirmHistory() (confirmedCount int) {
	getStatus := sync.OnceValue(s.readStatus)
	for _, current := range s.fleet.shards {
		if !current.history.mayNeedConfirmation() {
			continue
		}
		statement := regexp.MustCompile(`COMMENT ON PUBLICATION "?` + current.slot + `"? IS 'restored \w+'`).FindString(getStatus())
		if statement == "" || slices.Contains(s.confirmations, statement) {
			continue
		}
		_, err := runQuery(s.ctx, s.cluster.primary.Load(), statement)
		if s.logger.Info("confirmed the history", "slot", current.slot, "error", err); err == nil {
			current.history.recordConfirmation()
			s.confirmations = append(s.confirmations, statement)
			confirmedCount++
		}
	}
	s.options.Statistics.addCheckCount("confirmed histories", confirmedCount)
	return confirmedCount
}
