package pgmodel

import (
	"math/rand/v2"
	"slices"

	"github.com/redis/go-redis/v9"
)

// pipelineRoundCount repeats a pipeline's writes, so that each shard can get the 8 that a batch needs.
const pipelineRoundCount = 6

// writePipeline sets up to one row of each list, and counts the rows that SQL shows to have shared a transaction.
// Two different writes of one row or list would have a state between them that no sample shows.
func (s *schedule) writePipeline(t *table, random *rand.Rand) {
	var round []rowWrite
	for ordinal := firstClientRow; ordinal < firstQuietRow; ordinal += 2 {
		if write := s.client.drawWrite(t, ordinal+random.IntN(2), random); write.arguments[0] == "LS.SET" {
			round = append(round, write)
		}
	}
	writes, pipeline := slices.Repeat(round, pipelineRoundCount), s.client.drawServer().Pipeline()
	var commands []*redis.Cmd
	for _, write := range writes {
		commands = append(commands, pipeline.Do(s.ctx, write.arguments...))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sampleCommittedLocked(s.ctx) != nil {
		return
	}
	_, _ = pipeline.Exec(s.ctx) // Each command has its own error.
	acceptedTokens := map[string]bool{}
	for index, command := range commands {
		if writes[index].err = command.Err(); !writes[index].isRefused() {
			acceptedTokens[writes[index].token] = true
		}
	}
	writes = slices.DeleteFunc(writes, func(write rowWrite) bool { return write.isRefused() && acceptedTokens[write.token] })
	if s.client.recordWritesLocked(s.ctx, t, writes...) != nil {
		return
	}
	rowCounts := map[string]int{}
	for _, write := range round {
		rowCounts[t.writers[write.ordinal]]++
	}
	for _, count := range rowCounts {
		if count > 1 {
			s.options.Statistics.addCheckCount("pipelined rows that shared a transaction", count)
		}
	}
}
