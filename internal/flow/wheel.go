package flow

import (
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// WheelResolution is the interval at which a Wheel should be advanced.
	WheelResolution = 10 * time.Millisecond
	wheelSlotCount  = 256
)

// Timer is the place of one value in a Wheel. It must not be copied while it is set.
type Timer[T any] struct {
	Value T
	dueAt clock.Instant
	next  *Timer[T]
	// link points at this timer, and is nil unless it is set.
	link **Timer[T]
}

// IsSet reports whether the timer is in a wheel.
func (t *Timer[T]) IsSet() bool { return t.link != nil }

func (t *Timer[T]) insert(link **Timer[T]) {
	t.next, t.link = *link, link
	*link = t
	if t.next != nil {
		t.next.link = &t.next
	}
}

func (t *Timer[T]) remove() {
	*t.link = t.next
	if t.next != nil {
		t.next.link = t.link
	}
	t.next, t.link = nil, nil
}

// Wheel holds the deadlines of pending requests. It allocates nothing, and its work
// follows the timers that are due, not those that are set (I9). The zero value is ready.
type Wheel[T any] struct {
	slots [wheelSlotCount]*Timer[T]
	count int
	// tick is that of the earliest slot that may hold a due timer.
	tick uint64
}

func getTick(instant clock.Instant) uint64 { return uint64(max(instant, 0)) / uint64(WheelResolution) }

// GetCount returns the number of timers that are set.
func (w *Wheel[T]) GetCount() int { return w.count }

// Set makes timer due at dueAt, whether or not it was set.
func (w *Wheel[T]) Set(timer *Timer[T], dueAt clock.Instant) {
	w.Stop(timer)
	w.count++
	timer.dueAt = dueAt
	timer.insert(&w.slots[max(getTick(dueAt), w.tick)%wheelSlotCount])
}

// SetNoLater is Set, unless timer is already due by dueAt.
func (w *Wheel[T]) SetNoLater(timer *Timer[T], dueAt clock.Instant) {
	if !timer.IsSet() || dueAt < timer.dueAt {
		w.Set(timer, dueAt)
	}
}

// Stop removes timer if it is set.
func (w *Wheel[T]) Stop(timer *Timer[T]) {
	if timer.IsSet() {
		timer.remove()
		w.count--
	}
}

// Advance stops the timers that are due at now, and passes their values to handle.
// handle may stop any timer, and set any for after now.
func (w *Wheel[T]) Advance(now clock.Instant, handle func(T)) {
	lastTick := getTick(now)
	firstTick := max(w.tick, lastTick-min(lastTick, wheelSlotCount-1))
	w.tick = lastTick
	for tick := firstTick; tick <= lastTick; tick++ {
		// Moving the timers restores the order in which they were set.
		slot, visited := &w.slots[tick%wheelSlotCount], (*Timer[T])(nil)
		for *slot != nil {
			timer := *slot
			timer.remove()
			timer.insert(&visited)
		}
		for visited != nil {
			timer := visited
			if timer.dueAt > now {
				w.Set(timer, timer.dueAt)
				continue
			}
			w.Stop(timer)
			handle(timer.Value)
		}
	}
}

// ListValues returns the values of the timers that are set, in a deterministic order.
func (w *Wheel[T]) ListValues() []T {
	values := make([]T, 0, w.count)
	for _, timer := range w.slots {
		for ; timer != nil; timer = timer.next {
			values = append(values, timer.Value)
		}
	}
	return values
}
