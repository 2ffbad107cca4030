package postgres

import (
	"errors"
	"math"
	"testing"
)

func TestIncompleteLineageNeedsAConfirmationForAnOlderSystem(t *testing.T) {
	current := &probeResult{serverIdentity: serverIdentity{5, 1, 1}}
	recordSurvey := func(l *lineage) { l.recordSurvey(&Survey{primary: current.serverIdentity}) }
	for name, test := range map[string]struct {
		prepareLineage func(*lineage)
		systemID       int64
		expected       error
	}{
		"older system after create-log":    {recordSurvey, 4, errSuperseded},
		"older system after an upgrade":    {func(l *lineage) { l.recordUnknownForks(5, 1) }, 4, errSuperseded},
		"older system, complete lineage":   {func(l *lineage) { l.recordFork(current, 50) }, 4, nil},
		"lost slot":                        {recordSurvey, 5, nil},
		"major upgrade":                    {recordSurvey, 6, nil},
		"major upgrade with a negative ID": {recordSurvey, math.MinInt64, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var known lineage
			test.prepareLineage(&known)
			known.recordFollowed(current, 100)
			server := &probeResult{serverIdentity: serverIdentity{test.systemID, 1, 2}}
			known.recordTimelines(*current, *server)
			if err := known.recordDiscontinuity(server, nil, 200, "lodestar"); !errors.Is(err, test.expected) {
				t.Fatalf("error = %v, expected %v", err, test.expected)
			}
			server.publicationComment = known.formatConfirmation()
			for range 2 { // A session can end before it creates the slot.
				if err := known.recordDiscontinuity(server, nil, 200, "lodestar"); err != nil {
					t.Fatalf("error = %v after the confirmation, expected nil", err)
				}
			}
		})
	}
}
