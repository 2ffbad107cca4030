package frontendtest

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
)

// NewIdleShedder returns a shedder that finds no overload for a day, for a test whose many connections would overload a slow machine.
// A shedder counts no time before its latest observation.
func NewIdleShedder() *flow.Shedder {
	shedder := new(flow.Shedder)
	shedder.ShouldShed(clock.Now().Add(24*time.Hour), flow.MaxQueueDelay)
	return shedder
}
