package router

// Loop lets an event loop run one dispatcher: it submits to it, and runs the turns that deliver its results.
type Loop struct {
	driver *Driver
	index  int
	// owned is nil if the driver has no dispatcher for the loop.
	owned *Executor
}

// AttachLoop gives the loop with this index a dispatcher. requestRound does not block, and has a call of RunPending follow.
func (d *Driver) AttachLoop(index int, requestRound func()) *Loop {
	l := &Loop{driver: d, index: index}
	if index+1 < len(d.Executors) {
		l.owned = d.Executors[index+1]
		l.owned.requestRound.Store(&requestRound)
	}
	return l
}

// SelectDispatcher returns the index of the dispatcher for the loop's next pages.
func (l *Loop) SelectDispatcher() int {
	if width := l.driver.CountActiveExecutors(); width > 1 {
		return 1 + l.index%width
	}
	return 0
}

// RunPending runs a turn if the loop's dispatcher has been woken.
func (l *Loop) RunPending() {
	if l.owned != nil && l.owned.isWoken.Load() {
		l.owned.runWokenTurn()
	}
}

// Detach follows the loop's last round.
func (l *Loop) Detach() {
	if l.owned != nil {
		l.owned.requestRound.Store(nil)
		l.RunPending()
	}
}
