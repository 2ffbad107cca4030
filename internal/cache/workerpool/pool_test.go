package workerpool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

func TestSectionHasOneTaskPerWorkerAndEndsWithWhatItPostponed(t *testing.T) {
	world := rpctest.NewWorld(1)
	process := world.Start(rpc.Address{})
	process.BatchDelay, process.UsesGoroutines = time.Millisecond, true
	pool := New(process, 3, 4)
	pool.AssignPartition(2, 1)
	pool.AssignPartition(3, 2)
	var events []string
	for partition := range keyspace.Partition(4) {
		record := func(step string) { events = append(events, fmt.Sprint(step, partition)) }
		task := Task{Partition: partition, Done: func() { record("done") }}
		task.Start = func() bool { record("start"); return partition != 3 }
		task.Run = func() {
			if pool.IsParallel() {
				pool.Postpone(partition, func() { record("postponed") })
			} else {
				record("run")
			}
		}
		process.Do(func() { pool.Submit(task) })
	}
	world.Run(time.Second)
	expected := []string{"start0", "start2", "start3", "postponed0", "postponed2", "done0", "done2", "done3", "start1", "run1", "done1"}
	if !slices.Equal(events, expected) {
		t.Fatalf("events = %v, expected %v", events, expected)
	}
}
