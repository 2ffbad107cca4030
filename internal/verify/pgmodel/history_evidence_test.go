package pgmodel

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestConfirmationDependsOnTheOrderOfEvents(t *testing.T) {
	replacePrimary := func(e *historyEvidence, run primaryRun) {
		e.recordLostPosition()
		e.recordPrimary(run)
	}
	events := map[string]func(*historyEvidence){
		"read":                func(e *historyEvidence) { e.recordStrictRead(time.Now()) },
		"earlier-read":        func(e *historyEvidence) { e.recordStrictRead(time.Now().Add(-1500 * time.Millisecond)) },
		"restart":             func(e *historyEvidence) { e.recordPrimary(primaryRun{timeline: e.timeline}) },
		"drop-slot":           (*historyEvidence).recordLostPosition,
		"confirm":             (*historyEvidence).recordConfirmation,
		"create-log":          func(e *historyEvidence) { e.recordCreateLog(false) },
		"replace-disk":        func(e *historyEvidence) { e.recordCreateLog(true) },
		"restore":             func(e *historyEvidence) { replacePrimary(e, primaryRun{timeline: 1}) },
		"fail-over":           func(e *historyEvidence) { replacePrimary(e, primaryRun{e.timeline + 1, time.Now()}) },
		"fail-over-restarted": func(e *historyEvidence) { replacePrimary(e, primaryRun{timeline: e.timeline + 1}) },
	}
	for expected, sequences := range map[bool][]string{
		true: {
			"restore", "fail-over read restore", "fail-over read restore fail-over", "restart drop-slot", "drop-slot restart", "restart earlier-read drop-slot",
			"fail-over restart", "create-log restart", "replace-disk restart", "restore create-log", "restart create-log fail-over",
			"create-log read fail-over-restarted", "restore confirm read fail-over-restarted",
		},
		false: {
			"restart", "drop-slot", "restart read drop-slot", "drop-slot read restart", "fail-over read restart", "restart fail-over", "drop-slot restart fail-over",
			"fail-over-restarted", "restart create-log", "fail-over create-log", "create-log fail-over", "create-log read restart", "restore replace-disk",
			"restore fail-over", "restore confirm read restart", "fail-over read restore confirm read fail-over",
		},
	} {
		for _, sequence := range sequences {
			synctest.Test(t, func(t *testing.T) {
				evidence := historyEvidence{timeline: 1}
				for name := range strings.FieldsSeq("read " + sequence) {
					time.Sleep(time.Second)
					events[name](&evidence)
				}
				if actual := evidence.mayNeedConfirmation(); actual != expected {
					t.Errorf("after %q, mayNeedConfirmation = %v, expected %v", sequence, actual, expected)
				}
			})
		}
	}
}
