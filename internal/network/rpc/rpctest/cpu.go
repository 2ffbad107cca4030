package rpctest

import "time"

// Costs are the CPU times of what the runtime and the kernel do for a process.
type Costs struct {
	// Task is the cost of scheduling a goroutine.
	Task time.Duration
	// SocketCall is the cost of one read or write, and Kibibyte that of the bytes in it.
	SocketCall, Kibibyte time.Duration
}

// CPU is one core. It runs the tasks of its processes one at a time, in the order
// in which they became runnable. A task's code runs at its start, and its
// messages and timers count from the part of its cost that precedes them.
type CPU struct {
	world *World
	costs Costs
	// getCodeTime returns a total that rises by the cost of the code that runs.
	getCodeTime func() time.Duration

	runQueue []queuedTask
	state    cpuState
	// taskCost, codeTimeAtStart and queueDelay describe the task whose code is executing.
	taskCost, codeTimeAtStart, queueDelay time.Duration
	taskCount                             uint64
	busyTime                              time.Duration
}

type queuedTask struct {
	run      func()
	queuedAt time.Duration
}

type cpuState uint8

const (
	cpuIdle cpuState = iota
	// cpuExecuting lasts for the call of a task, and cpuOccupied for its cost in virtual time.
	cpuExecuting
	cpuOccupied
)

// NewCPU returns an idle core. A task also costs the rise of getCodeTime during it.
func (w *World) NewCPU(costs Costs, getCodeTime func() time.Duration) *CPU {
	return &CPU{world: w, costs: costs, getCodeTime: getCodeTime}
}

// GetBusyTime returns the total cost of the tasks that have started.
func (c *CPU) GetBusyTime() time.Duration { return c.busyTime }

// Enqueue makes task runnable.
func (c *CPU) Enqueue(task func()) {
	c.runQueue = append(c.runQueue, queuedTask{task, c.world.elapsed})
	if c.state == cpuIdle {
		c.runNextTask()
	}
}

// Charge adds cost to the executing task. c may be nil.
func (c *CPU) Charge(cost time.Duration) {
	if c != nil {
		c.taskCost += cost
	}
}

// ChargeSocketCall charges one read or write of byteCount bytes. c may be nil.
func (c *CPU) ChargeSocketCall(byteCount int) {
	if c != nil {
		c.taskCost += c.costs.SocketCall
		c.chargeBytes(byteCount)
	}
}

func (c *CPU) chargeBytes(byteCount int) {
	if c != nil {
		c.taskCost += c.costs.Kibibyte * time.Duration(byteCount) >> 10
	}
}

// chargeSend charges one frame. A task's frames on one connection leave in one write.
func (c *CPU) chargeSend(sender *conn, byteCount int) {
	if c != nil && sender.lastWritingTask != c.taskCount {
		sender.lastWritingTask = c.taskCount
		c.ChargeSocketCall(0)
	}
	c.chargeBytes(byteCount)
}

// GetTaskTime returns the cost of the executing task so far, or 0 outside a task. c may be nil.
func (c *CPU) GetTaskTime() time.Duration {
	if c == nil || c.state != cpuExecuting {
		return 0
	}
	return c.taskCost + c.getCodeTime() - c.codeTimeAtStart
}

// GetQueueDelay returns how long the executing task waited for the core, or 0 outside a task. c may be nil.
func (c *CPU) GetQueueDelay() time.Duration {
	if c == nil || c.state != cpuExecuting {
		return 0
	}
	return c.queueDelay
}

func (c *CPU) runNextTask() {
	if len(c.runQueue) == 0 {
		c.state = cpuIdle
		return
	}
	task := c.runQueue[0]
	c.runQueue = c.runQueue[1:]
	c.state = cpuExecuting
	c.taskCount++
	c.taskCost, c.codeTimeAtStart = c.costs.Task, c.getCodeTime()
	c.queueDelay = c.world.elapsed - task.queuedAt
	task.run()
	cost := c.GetTaskTime()
	c.state = cpuOccupied
	c.busyTime += cost
	c.world.Schedule(cost, c.runNextTask)
}
