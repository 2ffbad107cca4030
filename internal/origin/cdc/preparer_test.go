package cdc

import (
	"errors"
	"testing"
)

// advancingSession counts the calls of Advance.
type advancingSession struct {
	PreparedSession
	advanceCount int
}

func (s *advancingSession) Advance(Cursor) error {
	s.advanceCount++
	return nil
}

func TestPreparedSessionContinuesOnlyItsGenerations(t *testing.T) {
	readable := FamilyState{Name: "price", IsReadable: true}
	next := readable
	next.Generation.BaseIndex = 7
	for name, test := range map[string]struct {
		initial, current State
		expected         error
	}{
		"no change":                 {State{DiscardIndex: 5, Families: []FamilyState{readable}}, State{DiscardIndex: 5, Families: []FamilyState{readable}}, nil},
		"a family becomes readable": {State{Families: []FamilyState{{Name: "price"}}}, State{Families: []FamilyState{readable}}, errNewGeneration},
		"a later generation":        {State{Families: []FamilyState{readable}}, State{Families: []FamilyState{next}}, errNewGeneration},
		// The states differ in no family, so only DiscardIndex shows it.
		"a generation starts and ends unseen": {State{DiscardIndex: 5, Families: []FamilyState{{Name: "price"}}}, State{DiscardIndex: 9, Families: []FamilyState{{Name: "price"}}}, errNewGeneration},
	} {
		session := new(advancingSession)
		test.current.Cursor.Anchor = Position{Sequence: 1}
		err := (&preparation{ctx: t.Context(), source: session, initial: test.initial}).advanceTo(&test.current)
		if !errors.Is(err, test.expected) || (session.advanceCount == 1) != (test.expected == nil) {
			t.Errorf("%s: advanceTo = %v after %d calls of Advance, expected %v, and a call only without an error", name, err, session.advanceCount, test.expected)
		}
	}
}
