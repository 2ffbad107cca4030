//go:build race

package testsize

// IsRaceEnabled reports whether the race detector is compiled in.
const IsRaceEnabled = true
