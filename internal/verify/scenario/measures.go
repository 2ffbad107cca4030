package scenario

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

const cpuSeries = "process_cpu_seconds_total"

// outcome is a union of disjoint properties of an operation.
type outcome []history.Metric

var outcomes = map[string]outcome{
	"fresh":                {history.Fresh},
	"fresh_at_any_latency": {history.Fresh, history.Late},
	"local":                {history.Local},
	"from_origin":          {history.FromOrigin},
	"stale":                {history.Stale},
	"refused":              {history.Refused},
	"answered":             {history.Answered},
	"acknowledged":         {history.Acknowledged},
	"decided_writes":       {history.Acknowledged, history.RefusedWrites},
}

func (o outcome) count(counts history.Counts) (total int64) {
	for _, metric := range o {
		total += counts[metric]
	}
	return total
}

// getShare fails if nothing was offered, so that an empty window meets no bound.
func (o outcome) getShare(counts history.Counts) (float64, error) {
	offered := counts[history.Reads]
	if o[0] >= history.Writes {
		offered = counts[history.Writes]
	}
	if offered == 0 {
		return 0, errors.New("no such operation was offered")
	}
	return float64(o.count(counts)) / float64(offered), nil
}

type measureFunc func(*scoredWindow) (float64, error)

type parseFunc func(argument string) (measureFunc, error)

var measures = map[string]struct {
	unit  unit
	parse parseFunc
}{
	"share":        {unitShare, bindOutcome((*scoredWindow).measureShare)},
	"count":        {unitNumber, bindOutcome((*scoredWindow).measureCount)},
	"decline":      {unitShare, bindOutcome((*scoredWindow).measureDecline)},
	"worst_second": {unitShare, bindMetric((*scoredWindow).measureWorstSecond)},
	"longest_gap":  {unitSeconds, bindMetric((*scoredWindow).measureLongestGap)},
	"time_to":      {unitSeconds, parseTimeTo},
	"whole_pages":  {unitShare, bindNothing((*scoredWindow).measureWholePages)},
	"p999":         {unitSeconds, bindNothing((*scoredWindow).measureTailLatency)},
	"page_p99":     {unitSeconds, bindNothing((*scoredWindow).measurePageLatency)},

	"fresh_replies": {unitNumber, bindNothing((*scoredWindow).countFreshReplies)},

	"origin_reads": {unitNumber, bindNothing((*scoredWindow).measureOriginReads)},
	"origin_use":   {unitShare, bindNothing((*scoredWindow).measureOriginUse)},
	"miss_use":     {unitShare, bindNothing((*scoredWindow).measureMissUse)},

	"increase":        {unitNumber, bindSeries((*scoredWindow).measureIncrease)},
	"max":             {unitNumber, bindSeries((*scoredWindow).measureMax)},
	"memory_use":      {unitShare, bindNothing((*scoredWindow).measureMemoryUse)},
	"cpu_over_median": {unitNumber, bindNothing((*scoredWindow).measureCPUOverMedian)},
	"max_cpu":         {unitShare, bindNothing((*scoredWindow).measureMaxCPU)},
	"median_cpu":      {unitShare, bindNothing((*scoredWindow).measureMedianCPU)},
	"log_lines":       {unitNumber, bindArgument(regexp.Compile, (*scoredWindow).countLogLines)},
}

func bindArgument[Argument any](parse func(string) (Argument, error), measure func(*scoredWindow, Argument) (float64, error)) parseFunc {
	return func(text string) (measureFunc, error) {
		argument, err := parse(text)
		return func(w *scoredWindow) (float64, error) { return measure(w, argument) }, err
	}
}

func bindOutcome(measure func(*scoredWindow, outcome) (float64, error)) parseFunc {
	return bindArgument(parseOutcome, measure)
}

func bindMetric(measure func(*scoredWindow, history.Metric) (float64, error)) parseFunc {
	return bindArgument(parseMetric, measure)
}

func bindSeries(measure func(*scoredWindow, string) (float64, error)) parseFunc {
	return bindArgument(func(series string) (string, error) {
		if series == "" {
			return "", errors.New("argument is empty, expected a metric name")
		}
		return series, nil
	}, measure)
}

func bindNothing(measure measureFunc) parseFunc {
	return func(argument string) (measureFunc, error) {
		if argument != "" {
			return nil, fmt.Errorf("argument is %q, expected none", argument)
		}
		return measure, nil
	}
}

func parseOutcome(name string) (outcome, error) {
	return outcomes[name], checkMembers("outcome", []string{name}, slices.Sorted(maps.Keys(outcomes)))
}

func parseMetric(name string) (history.Metric, error) {
	parsed, err := parseOutcome(name)
	if err != nil {
		return 0, err
	}
	if len(parsed) > 1 {
		return 0, fmt.Errorf("outcome %s works only with share, count and decline", name)
	}
	return parsed[0], nil
}

func parseTimeTo(argument string) (measureFunc, error) {
	name, shareText, _ := strings.Cut(argument, ",")
	metric, metricError := parseMetric(strings.TrimSpace(name))
	share, shareError := unitShare.parseValue(strings.TrimSpace(shareText))
	return func(w *scoredWindow) (float64, error) {
		duration, isReached := w.score.FindRecovery(metric, share)
		if !isReached {
			return 0, errors.New("not reached")
		}
		return duration.Seconds(), nil
	}, errors.Join(metricError, shareError)
}

func (w *scoredWindow) measureShare(o outcome) (float64, error) { return o.getShare(w.score.Counts) }

func (w *scoredWindow) measureCount(o outcome) (float64, error) {
	return float64(o.count(w.score.Counts)), nil
}

// measureDecline compares the window with the second half of the time before the fault.
func (w *scoredWindow) measureDecline(o outcome) (float64, error) {
	faultTime, hasFault := w.marks[markFault]
	if !hasFault {
		return 0, fmt.Errorf("no step has the mark %q", markFault)
	}
	earlier := w.filter
	earlier.From, earlier.To = faultTime.Add(-faultTime.Sub(w.marks[markStart])/2), faultTime
	earlierShare, earlierError := o.getShare(w.history.Score(earlier).Counts)
	share, err := o.getShare(w.score.Counts)
	return earlierShare - share, errors.Join(earlierError, err)
}

func (w *scoredWindow) measureWorstSecond(metric history.Metric) (float64, error) {
	_, err := w.measureShare(outcome{metric})
	share, _ := w.score.GetWorstSecond(metric)
	return share, err
}

func (w *scoredWindow) measureLongestGap(metric history.Metric) (float64, error) {
	_, err := w.measureShare(outcome{metric})
	return w.history.FindLongestGap(w.filter, metric).Seconds(), err
}

func (w *scoredWindow) measureWholePages() (float64, error) {
	if w.score.Pages == 0 {
		return 0, errors.New("no page was offered")
	}
	return w.score.GetWholePageShare(), nil
}

func (w *scoredWindow) measureTailLatency() (float64, error) {
	if w.score.P999 == history.Unbounded {
		return 0, errors.New("no reply")
	}
	_, err := w.measureShare(outcome{history.Fresh})
	return w.score.P999.Seconds(), err
}

func (w *scoredWindow) measurePageLatency() (float64, error) {
	if w.score.PageP99 == history.Unbounded {
		return 0, errors.New("no reply")
	}
	_, err := w.measureWholePages()
	return w.score.PageP99.Seconds(), err
}

// countFreshReplies counts the reads that were both scheduled and answered fresh
// in the window, so that a delay in the client cannot carry a read past its end.
func (w *scoredWindow) countFreshReplies() (float64, error) {
	end := w.filter.To.Sub(w.history.Start())
	_, err := w.measureShare(outcome{history.Fresh})
	return float64(w.countReads(func(read *history.Operation) bool { return read.Outcome == history.OutcomeOK && read.Received < end })), err
}

func (w *scoredWindow) countReads(matches func(*history.Operation) bool) (readCount int64) {
	w.history.Visit(w.filter, func(operation *history.Operation) {
		if !operation.Kind.IsWrite() && matches(operation) {
			readCount++
		}
	})
	return readCount
}

func (w *scoredWindow) measureOriginReads() (float64, error) {
	return float64(w.monitor.audits.CountReads(w.filter.From, w.filter.To)), nil
}

// getBudget returns the origin reads that the budget allows in the window.
func (w *scoredWindow) getBudget() float64 {
	return float64(w.scenario.Fleet.OriginBudget) * w.filter.To.Sub(w.filter.From).Seconds()
}

func (w *scoredWindow) measureOriginUse() (float64, error) {
	readCount, err := w.measureOriginReads()
	return readCount / w.getBudget(), err
}

// measureMissUse counts each key version that the selected reads got from the
// origin once. That is a lower bound on their part of the budget.
func (w *scoredWindow) measureMissUse() (float64, error) {
	type keyVersion struct {
		key     history.Key
		version keyspace.Version
	}
	fetched := map[keyVersion]struct{}{}
	w.history.Visit(w.filter, func(operation *history.Operation) {
		if operation.Outcome == history.OutcomeOK && operation.Source == history.SourceOrigin {
			fetched[keyVersion{operation.Key, operation.Version}] = struct{}{}
		}
	})
	return float64(len(fetched)) / w.getBudget(), nil
}

func (w *scoredWindow) getIncreases(series string) (increases []float64, err error) {
	for _, p := range w.processes {
		samples, err := w.monitor.getSamples(p, series)
		if err != nil {
			return nil, err
		}
		increases = append(increases, sumIncrease(samples, series, w.filter.From, w.filter.To))
	}
	return increases, nil
}

func (w *scoredWindow) measureIncrease(series string) (total float64, err error) {
	increases, err := w.getIncreases(series)
	for _, increase := range increases {
		total += increase
	}
	return total, err
}

func (w *scoredWindow) measureMax(series string) (float64, error) {
	var values []float64
	for _, p := range w.processes {
		samples, err := w.monitor.getSamples(p, series)
		if err != nil {
			return 0, err
		}
		for _, s := range samples {
			if !s.at.Before(w.filter.From) && s.at.Before(w.filter.To) {
				values = append(values, s.metrics[series])
			}
		}
	}
	if len(values) == 0 {
		return 0, errors.New("no sample was taken")
	}
	return slices.Max(values), nil
}

func (w *scoredWindow) measureMemoryUse() (float64, error) {
	residentBytes, err := w.measureMax("process_resident_memory_bytes")
	return residentBytes / float64(w.scenario.Fleet.CacheMemory), err
}

// getCPUShares returns the median and the greatest of the processes' CPU times, over the window's length.
func (w *scoredWindow) getCPUShares() (median, greatest float64, err error) {
	cpuSeconds, err := w.getIncreases(cpuSeries)
	if err != nil {
		return 0, 0, err
	}
	slices.Sort(cpuSeconds)
	count, length := len(cpuSeconds), w.filter.To.Sub(w.filter.From).Seconds()
	return (cpuSeconds[(count-1)/2] + cpuSeconds[count/2]) / 2 / length, cpuSeconds[count-1] / length, nil
}

func (w *scoredWindow) measureMaxCPU() (float64, error) {
	_, greatest, err := w.getCPUShares()
	return greatest, err
}

func (w *scoredWindow) measureMedianCPU() (float64, error) {
	median, _, err := w.getCPUShares()
	return median, err
}

func (w *scoredWindow) measureCPUOverMedian() (float64, error) {
	median, greatest, err := w.getCPUShares()
	if err == nil && median == 0 {
		err = errors.New("the median CPU time is 0")
	}
	return greatest / median, err
}

// countLogLines searches whole log files, whatever the window's interval.
func (w *scoredWindow) countLogLines(pattern *regexp.Regexp) (lineCount float64, err error) {
	for _, p := range w.processes {
		content, err := os.ReadFile(p.LogFile)
		if err != nil {
			return 0, err
		}
		for line := range strings.Lines(string(content)) {
			if pattern.MatchString(line) {
				lineCount++
			}
		}
	}
	return lineCount, nil
}
