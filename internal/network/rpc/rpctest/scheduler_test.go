package rpctest

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/task"
)

func TestTaskWaitsOnVirtualTime(t *testing.T) {
	world := NewWorld(1)
	scheduler, notifier := world.Start(rpc.Address{}).NewScheduler(), task.NewNotifier()
	var results [2]int
	var durations [2]time.Duration
	scheduler.Go(func() {
		for index := range results {
			startedAt := scheduler.Now()
			results[index] = scheduler.Wait(time.Hour, nil, notifier)
			durations[index] = scheduler.Now().Sub(startedAt).Round(time.Second)
		}
	})
	world.Schedule(time.Minute, notifier.Notify)
	world.Run(2 * time.Hour)
	if results != [2]int{1, task.TimedOut} || durations != [2]time.Duration{time.Minute, time.Hour} {
		t.Errorf("results are %v after %v, expected the notifier after a minute and then a whole timeout", results, durations)
	}
}

func TestTasksPauseAndDieWithTheirProcess(t *testing.T) {
	world := NewWorld(1)
	process := world.Start(rpc.Address{})
	scheduler, stepCount := process.NewScheduler(), 0
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var tasks task.Group
	tasks.Go(scheduler, func() (err error) {
		for ; err == nil; err = task.Sleep(ctx, scheduler, time.Second) {
			stepCount++
		}
		return err
	})
	for index, step := range []struct {
		change        func()
		expectedCount int
	}{{func() {}, 3}, {process.Pause, 3}, {process.Resume, 6}, {process.Kill, 6}} {
		step.change()
		if world.Run(2500 * time.Millisecond); stepCount != step.expectedCount {
			t.Fatalf("stepCount is %d after change %d, expected %d", stepCount, index, step.expectedCount)
		}
	}
	stop()
	var err error
	if scheduler.Finish(func() { err = tasks.Wait(scheduler) }); !errors.Is(err, context.Canceled) {
		t.Errorf("the group returned %v in Finish, expected its task's error", err)
	}
}
