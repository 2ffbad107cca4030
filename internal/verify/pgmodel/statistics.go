package pgmodel

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Statistics sums what schedules have exercised. It is safe for concurrent use.
type Statistics struct {
	mutex                        sync.Mutex
	readCount, acknowledgedCount int
	actions                      map[string]actionCounts
	// checks counts the cases that only some schedules reach.
	checks map[string]int
}

// actionCounts counts an action's steps, and their statements or commands.
type actionCounts struct{ steps, succeeded, rejected int }

func (s *Statistics) addActionCounts(name string, added actionCounts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.actions == nil {
		s.actions = map[string]actionCounts{}
	}
	counts := s.actions[name]
	s.actions[name] = actionCounts{counts.steps + added.steps, counts.succeeded + added.succeeded, counts.rejected + added.rejected}
}

func (s *Statistics) addCheckCount(name string, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.checks == nil {
		s.checks = map[string]int{}
	}
	s.checks[name] += count
}

func (s *Statistics) addClientCounts(readCount, acknowledgedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readCount += readCount
	s.acknowledgedCount += acknowledgedCount
}

// String returns a line for each action and check, and then the totals.
func (s *Statistics) String() (text string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stepCount := 0
	for _, name := range slices.Sorted(maps.Keys(s.actions)) {
		counts := s.actions[name]
		text += fmt.Sprintf("%s: %d steps, %d operations succeeded, %d rejected\n", name, counts.steps, counts.succeeded, counts.rejected)
		stepCount += counts.steps
	}
	for _, name := range slices.Sorted(maps.Keys(s.checks)) {
		text += fmt.Sprintf("%s: %d\n", name, s.checks[name])
	}
	return text + fmt.Sprintf("total: %d steps of %d actions out of %d, %d fresh reads and %d acknowledged writes checked",
		stepCount, len(s.actions), len(actions), s.readCount, s.acknowledgedCount)
}
