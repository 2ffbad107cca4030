// Package stall draws the pauses of a process whose host withholds its CPU time, for the scenarios and the simulation.
package stall

import (
	"math"
	"math/rand/v2"
	"time"
)

// The duration of a stall is log-uniform between these, so each time scale is as frequent.
const (
	MinDuration = 20 * time.Millisecond
	MaxDuration = 500 * time.Millisecond
)

// DefaultShare is the share of the time for which the fleet's targets allow a process to stall.
const DefaultShare = 0.3

// DrawCycle returns how long a process runs, and how long it then stalls. Over many cycles it stalls for share of the time, with 0 < share < 1.
func DrawCycle(random *rand.Rand, share float64) (running, stalled time.Duration) {
	logRatio := math.Log(float64(MaxDuration) / float64(MinDuration))
	meanRunning := float64(MaxDuration-MinDuration) / logRatio * (1 - share) / share
	return time.Duration(meanRunning * (0.5 + random.Float64())), time.Duration(float64(MinDuration) * math.Exp(logRatio*random.Float64()))
}
