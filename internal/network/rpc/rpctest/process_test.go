package rpctest

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/network/rpc"
)

func TestEventsRunInOrderOfTimeAndScheduling(t *testing.T) {
	world := NewWorld(1)
	var order []int
	const eventCount = 1000
	for sequence := range eventCount {
		delay := world.Random().IntN(50)
		world.Schedule(time.Duration(delay), func() { order = append(order, delay*eventCount+sequence) })
	}
	world.Run(time.Second)
	if len(order) != eventCount || !slices.IsSorted(order) {
		t.Fatalf("order = %v, expected %d sorted events", order, eventCount)
	}
}

func TestTimersFollowDriftingClock(t *testing.T) {
	for _, drift := range []float64{-0.045, 0.045} {
		world := NewWorld(1)
		process := world.Start(rpc.Address{})
		process.ClockDrift = drift
		for range 1000 {
			startedAt, delay, isFired := process.Now(), time.Duration(world.Random().Int64N(int64(time.Second))), false
			process.After(delay, func() { isFired = true })
			world.RunUntil(time.Minute, func() bool { return isFired })
			if lateness := process.Now().Sub(startedAt) - delay; lateness < 0 || lateness > time.Microsecond {
				t.Fatalf("with drift %v, a timer of %v was late by %v", drift, delay, lateness)
			}
		}
	}
}

func TestDelayTimersPostponesOnlyPendingTimers(t *testing.T) {
	world := NewWorld(1)
	process := world.Start(rpc.Address{})
	var times []time.Duration
	recordTime := func() { times = append(times, world.GetElapsed()) }
	process.After(time.Second, recordTime)
	process.Schedule(2*time.Second, recordTime)
	process.DelayTimers(10 * time.Second)
	process.After(3*time.Second, recordTime)
	world.Run(time.Minute)
	if expected := []time.Duration{2 * time.Second, 3 * time.Second, 11 * time.Second}; !slices.Equal(times, expected) {
		t.Fatalf("times = %v, expected %v", times, expected)
	}
}
