package pgmodel

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestConfirmationDependsOnTheOrderOfEvents(t *testing.T) {
	replacePrimary := func(h *historyTracker, run primaryRun) {
		h.recordLostPosition()
		h.recordPrimary(run)
	}
	events := map[string]func(*historyTracker){
		"read":                func(h *historyTracker) { h.recordStrictRead(time.Now()) },
		"earlier-read":        func(h *historyTracker) { h.recordStrictRead(time.Now().Add(-1500 * time.Millisecond)) },
		"restart":             func(h *historyTracker) { h.recordPrimary(primaryRun{timeline: h.timeline}) },
		"drop-slot":           (*historyTracker).recordLostPosition,
		"confirm":             (*historyTracker).recordConfirmation,
		"create-log":          func(h *historyTracker) { h.recordCreateLog(false) },
		"replace-disk":        func(h *historyTracker) { h.recordCreateLog(true) },
		"restore":             func(h *historyTracker) { replacePrimary(h, primaryRun{timeline: 1}) },
		"fail-over":           func(h *historyTracker) { replacePrimary(h, primaryRun{h.timeline + 1, time.Now()}) },
		"fail-over-restarted": func(h *historyTracker) { replacePrimary(h, primaryRun{timeline: h.timeline + 1}) },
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
				history := historyTracker{timeline: 1}
				for name := range strings.FieldsSeq("read " + sequence) {
					time.Sleep(time.Second)
					events[name](&history)
				}
				if actual := history.mayNeedConfirmation(); actual != expected {
					t.Errorf("after %q, mayNeedConfirmation = %v, expected %v", sequence, actual, expected)
				}
			})
		}
	}
}
