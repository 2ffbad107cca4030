package scoring

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// unit is the dimension of a measured value.
type unit string

const (
	unitShare   unit = "share"
	unitSeconds unit = "seconds"
	unitNumber  unit = "number"
)

func (u unit) parseValue(text string) (float64, error) {
	if u == unitSeconds {
		duration, err := time.ParseDuration(text)
		return duration.Seconds(), err
	}
	if u == unitShare {
		percentage, hasSuffix := strings.CutSuffix(text, "%")
		if !hasSuffix {
			return 0, fmt.Errorf("share is %q, expected a percentage, such as 99.9%%", text)
		}
		// One conversion gives the nearest float64; dividing by 100 would round twice.
		text = percentage + "e-2"
	}
	return strconv.ParseFloat(text, 64)
}

func (u unit) formatValue(value float64) string {
	switch u {
	case unitShare:
		// Truncation keeps a share just below a bound from being printed as the bound.
		return fmt.Sprintf("%.4f%%", math.Trunc(value*1e6+1e-6)/1e4)
	case unitSeconds:
		return time.Duration(value * float64(time.Second)).Round(100 * time.Microsecond).String()
	default:
		return strconv.FormatFloat(math.Round(value*1000)/1000, 'f', -1, 64)
	}
}

var comparisons = map[string]func(value, bound float64) bool{
	">=": func(value, bound float64) bool { return value >= bound },
	"<=": func(value, bound float64) bool { return value <= bound },
	"==": func(value, bound float64) bool { return value == bound },
	">":  func(value, bound float64) bool { return value > bound },
	"<":  func(value, bound float64) bool { return value < bound },
}

var targetPattern = regexp.MustCompile(`^\s*(\w+)(?:\((.*)\))?\s*(>=|<=|==|>|<)\s*(\S+)\s*$`)

// Target is a bound on a measure, written as "fresh >= 99.9%" or "time_to(local, 99%) <= 30s".
type Target struct {
	text       string
	unit       unit
	needs      Needs
	measure    measureFunc
	comparison string
	bound      float64
}

// UnmarshalText parses a target.
func (t *Target) UnmarshalText(text []byte) (err error) {
	parts := targetPattern.FindStringSubmatch(string(text))
	if parts == nil {
		return fmt.Errorf("target is %q, expected a measure, a comparison and a bound, such as \"fresh >= 99.9%%\"", text)
	}
	name, argument := parts[1], strings.TrimSpace(parts[2])
	if _, isOutcome := outcomes[name]; isOutcome && argument == "" {
		name, argument = "share", name
	}
	definition, exists := measures[name]
	if !exists {
		return fmt.Errorf("measure is %q, expected one of %v or %v", name, slices.Sorted(maps.Keys(outcomes)), slices.Sorted(maps.Keys(measures)))
	}
	*t = Target{text: string(text), unit: definition.unit, needs: needsByMeasure[name], comparison: parts[3]}
	if t.measure, err = definition.parse(argument); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if t.bound, err = t.unit.parseValue(parts[4]); err != nil {
		return fmt.Errorf("bound of %s: %w", name, err)
	}
	return nil
}

// Evaluate measures the target. One that cannot be measured is missed.
func (t *Target) Evaluate(window *Window) TargetResult {
	value, err := t.measure(window)
	if err != nil {
		return TargetResult{Target: t.text, Measured: err.Error()}
	}
	return TargetResult{Target: t.text, Measured: t.unit.formatValue(value), Value: &value, IsMet: comparisons[t.comparison](value, t.bound)}
}

// IsShare reports whether the bound is a share, and so also applies to a part of the load.
func (t *Target) IsShare() bool { return t.unit == unitShare }

// Needs says which fields of a Window a measure uses. Each level includes those below it.
type Needs int

// The levels.
const (
	// NeedsScore is the counts and the origin's reads.
	NeedsScore Needs = iota
	// NeedsCPU is the CPUSeries of the processes.
	NeedsCPU
	// NeedsProcesses is all their metrics and logs.
	NeedsProcesses
	// NeedsHistory is every operation.
	NeedsHistory
)

var needsByMeasure = map[string]Needs{
	"max_cpu": NeedsCPU, "median_cpu": NeedsCPU, "cpu_over_median": NeedsCPU,
	"increase": NeedsProcesses, "max": NeedsProcesses, "memory_use": NeedsProcesses, "log_lines": NeedsProcesses,
	"decline": NeedsHistory, "longest_gap": NeedsHistory, "span": NeedsHistory, "fresh_replies": NeedsHistory, "miss_use": NeedsHistory,
	"origin_reads_per_key": NeedsHistory,
}

// CheckNeeds returns an error if one of targets needs more than is available.
func CheckNeeds(targets []Target, available Needs) error {
	usable := slices.DeleteFunc(slices.Sorted(maps.Keys(measures)), func(name string) bool { return needsByMeasure[name] > available })
	for _, target := range targets {
		if target.needs > available {
			return CheckMembers("measure", targetPattern.FindStringSubmatch(target.text)[1:2], usable)
		}
	}
	return nil
}

// CheckMembers returns an error that names the first of values that is not allowed.
func CheckMembers(name string, values, allowed []string) error {
	for _, value := range values {
		if !slices.Contains(allowed, value) {
			return fmt.Errorf("%s is %q, expected one of %s", name, value, strings.Join(allowed, ", "))
		}
	}
	return nil
}
