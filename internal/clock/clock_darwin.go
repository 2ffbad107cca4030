package clock

import "golang.org/x/sys/unix"

// On macOS, CLOCK_MONOTONIC_RAW continues while the system sleeps.
const clockID = unix.CLOCK_MONOTONIC_RAW

func readClock(reading *unix.Timespec) error { return unix.ClockGettime(clockID, reading) }
