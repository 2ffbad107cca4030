// Package workerpool runs a node's work on entries on several cores. Each partition
// belongs to one worker, and the workers run in a parallel section within a turn.
//
// In a section, a worker changes only its own partitions, and reads the rest of the node,
// which nothing changes meanwhile. It postpones any other change to the end of the section.
// No other turn runs in between, so each sees all of a section or none of it (I3, I4).
package workerpool

import (
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// Task is work on one partition. Its steps run in one turn.
type Task struct {
	Partition keyspace.Partition
	// Start, unless nil, precedes the section, and reports whether to call Run.
	Start func() bool
	// Run runs in the section.
	Run func()
	// Done follows the section. The Done of another task may precede it.
	Done func()
}

// Pool assigns partitions to workers and runs their sections. Its methods run in turns.
type Pool struct {
	env           rpc.Env
	workerIndexes []uint8 // by partition
	// postponed holds each worker's callbacks of the current section.
	postponed  [][]func()
	isParallel bool

	queue       []Task
	isScheduled bool
}

// MaxWorkerCount bounds a Pool.
const MaxWorkerCount = 64

// Set has the bit 1<<index for each of its workers.
type Set uint64

// New returns a pool of 1 to MaxWorkerCount workers, of which the first has every partition.
func New(env rpc.Env, workerCount int, partitionCount keyspace.PartitionCount) *Pool {
	return &Pool{env: env, workerIndexes: make([]uint8, partitionCount), postponed: make([][]func(), workerCount)}
}

// CountWorkers returns the number of workers.
func (p *Pool) CountWorkers() int { return len(p.postponed) }

// AssignPartition gives partition to the worker at index.
func (p *Pool) AssignPartition(partition keyspace.Partition, index int) {
	p.workerIndexes[partition] = uint8(index)
}

// GetWorkerIndex returns the worker of partition. A section may call it.
func (p *Pool) GetWorkerIndex(partition keyspace.Partition) int {
	return int(p.workerIndexes[partition])
}

// AddWorker adds the worker of partition to workers, and reports whether it was missing.
func (p *Pool) AddWorker(workers *Set, partition keyspace.Partition) bool {
	previous := *workers
	*workers |= 1 << p.workerIndexes[partition]
	return *workers != previous
}

// IsParallel reports whether other workers may be running beside the caller.
func (p *Pool) IsParallel() bool { return p.isParallel }

// RequireSerial panics in a parallel section. It precedes a change of what the workers share.
func (p *Pool) RequireSerial(change string) {
	if p.isParallel {
		panic("a parallel section " + change + ", expected it to postpone that")
	}
}

// Postpone has callback run after the section, in the order of the calls for its worker. It requires IsParallel.
func (p *Pool) Postpone(partition keyspace.Partition, callback func()) {
	callbacks := &p.postponed[p.workerIndexes[partition]]
	*callbacks = append(*callbacks, callback)
}

// RunSection calls run for each index below count. No two calls may concern the same worker.
func (p *Pool) RunSection(count int, run func(index int)) {
	if count <= 1 {
		for index := range count {
			run(index)
		}
		return
	}
	p.isParallel = true
	p.env.RunParallel(count, run)
	p.isParallel = false
	for index, callbacks := range p.postponed {
		p.postponed[index] = nil
		for _, callback := range callbacks {
			callback()
		}
	}
}

// RunTasks runs tasks, which are of different workers, in one section.
func (p *Pool) RunTasks(tasks ...Task) {
	started := slices.DeleteFunc(slices.Clone(tasks), func(task Task) bool { return task.Start != nil && !task.Start() })
	p.RunSection(len(started), func(index int) { started[index].Run() })
	for _, task := range tasks {
		task.Done()
	}
}

// Submit runs task together with those that the turns now waiting submit. A section has one
// task per worker, which bounds the delay of other turns. A single worker runs task at once.
func (p *Pool) Submit(task Task) {
	if p.CountWorkers() == 1 {
		p.RunTasks(task)
		return
	}
	p.queue = append(p.queue, task)
	if !p.isScheduled {
		p.isScheduled = true
		p.env.DeferBatch(p.runQueue)
	}
}

func (p *Pool) runQueue() {
	var tasks []Task
	var busyWorkers Set
	p.queue = slices.DeleteFunc(p.queue, func(task Task) bool {
		isFirst := p.AddWorker(&busyWorkers, task.Partition)
		if isFirst {
			tasks = append(tasks, task)
		}
		return isFirst
	})
	p.RunTasks(tasks...)
	if p.isScheduled = len(p.queue) > 0; p.isScheduled {
		p.env.After(0, func() { p.env.DeferBatch(p.runQueue) })
	}
}
