package fill

import (
	"fmt"
	"slices"
)

// state is what a fill waits for.
type state uint8

const (
	// stateFree is that of a fill that is not in use.
	stateFree state = iota
	// stateStarted lasts from the registration of the fence to the first step.
	stateStarted
	// stateAwaitingLog: the entry is resident and proved, but behind the index that a waiter requires.
	stateAwaitingLog
	// stateFetching: an owner or admission owes a reply.
	stateFetching
	// stateAwaitingRound lasts until route.startAt.
	stateAwaitingRound
	// stateFinished: it has no waiter, and its key can have another fill. Fetches may remain in flight.
	stateFinished
)

func (s state) isActive() bool { return s != stateFree && s != stateFinished }

func (s state) canChangeTo(next state) bool {
	switch next {
	case stateFree:
		return s == stateFinished
	case stateStarted:
		return s == stateFree
	default:
		return s.isActive()
	}
}

// setState is the only change of a fill's state. It keeps f in the tables that go with that state.
func (m *Manager) setState(f *Fill, next state) {
	if !f.state.canChangeTo(next) {
		panic(fmt.Sprintf("the fill of %q changes from state %d to %d", f.key, f.state, next))
	}
	if f.state == stateAwaitingLog {
		m.fillsBehindLog.remove(f)
	}
	f.state = next
	switch next {
	case stateStarted:
		f.partition.fillCount++
		m.fills.add(f)
	case stateAwaitingLog:
		m.fillsBehindLog.add(f)
	case stateFinished:
		f.partition.fillCount--
		m.fills.remove(f)
	case stateFree:
		*f = Fill{}
		m.freeFills = append(m.freeFills, f)
	case stateFetching, stateAwaitingRound:
	}
}

// fillSet holds fills in an order that depends only on its calls. A fill is in at most one.
type fillSet []*Fill

func (s *fillSet) add(f *Fill) {
	f.setIndex = int32(len(*s))
	*s = append(*s, f)
}

func (s *fillSet) remove(f *Fill) {
	lastIndex := len(*s) - 1
	moved := (*s)[lastIndex]
	moved.setIndex = f.setIndex
	(*s)[f.setIndex] = moved
	*s = slices.Delete(*s, lastIndex, lastIndex+1)
}
