package scenario

import (
	"fmt"
	"sort"
	"strings"
	"time"

	"example.com/lodestar/internal/verify/checker"
)

// precedingStepCount bounds the steps that are printed with a violation.
const precedingStepCount = 12

// timeline records the steps of a run, to show which faults surround a violation.
type timeline struct {
	entries []timelineEntry
	// blockedRoutes describes the current cut, or is empty.
	blockedRoutes string
}

type timelineEntry struct {
	startedAt   time.Time
	description string
	// activeFaults describes the fleet after the step.
	activeFaults string
}

// describeStep returns a step's action with its processes and routes.
func describeStep(step *Step, processes []*process) string {
	words := []string{step.Do.name}
	for _, p := range processes {
		words = append(words, p.Name)
	}
	for _, route := range step.Routes {
		words = append(words, route.from+">"+route.to)
	}
	if step.Factor != 0 {
		words = append(words, fmt.Sprintf("x%v", step.Factor))
	}
	return strings.Join(append(words, step.Regions...), " ")
}

// addStep records a step that has been performed. fleet holds all processes.
func (t *timeline) addStep(startedAt time.Time, description string, fleet []*process) {
	if strings.HasPrefix(description, "cut ") {
		t.blockedRoutes = description
	} else if description == "heal" {
		t.blockedRoutes = ""
	}
	var faults []string
	for _, p := range fleet {
		if p.IsRunning() && !p.IsResponsive() {
			faults = append(faults, p.Name+" paused")
		} else if !p.IsRunning() && p.GetLatestPID() != 0 {
			faults = append(faults, p.Name+" down")
		}
	}
	if t.blockedRoutes != "" {
		faults = append(faults, t.blockedRoutes)
	}
	t.entries = append(t.entries, timelineEntry{startedAt, description, strings.Join(faults, ", ")})
}

// describeFaults returns the steps before at, and the faults in effect then. Times count from start.
func (t *timeline) describeFaults(start, at time.Time) (lines []string) {
	end := sort.Search(len(t.entries), func(index int) bool { return t.entries[index].startedAt.After(at) })
	for _, entry := range t.entries[max(end-precedingStepCount, 0):end] {
		lines = append(lines, fmt.Sprintf("%.6fs %s", entry.startedAt.Sub(start).Seconds(), entry.description))
	}
	if end > 0 && t.entries[end-1].activeFaults != "" {
		lines = append(lines, "in effect: "+t.entries[end-1].activeFaults)
	}
	return lines
}

// annotateViolations adds the surrounding faults to each example in report.
func (t *timeline) annotateViolations(report *checker.Report, start time.Time) {
	for _, verdict := range report.Verdicts {
		for index := range verdict.Examples {
			verdict.Examples[index].Faults = t.describeFaults(start, verdict.Examples[index].At)
		}
	}
}
