package postgres

import (
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestLockedPartitionCostsTheWriterOneTimeout(t *testing.T) {
	writable := itemTable
	writable.Writes = config.WritesAll
	f := startFleet(t, partitionedSchema, writable)
	f.expectValue("item:1", "first")
	f.executeOn(f.connect(), "BEGIN; LOCK TABLE low IN SHARE MODE")
	timeoutCount := 0
	for id := range 9 {
		outcome := f.backend.ApplyWrites([]origin.Write{{Key: fmt.Appendf(nil, "item:%d", id), Value: []byte("x")}})()[0]
		timeoutCount += strings.Count(outcome.Reason, "PostgreSQL rejected the write")
	}
	var symptom error
	if timeoutCount == 9 {
		symptom = fmt.Errorf("%d writes each held the only write connection for %v, expected most to be refused unsent", timeoutCount, lockTimeout)
	}
	knownissue.ExpectFailure(t, symptom)
}
