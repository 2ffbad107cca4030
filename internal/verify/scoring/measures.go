package scoring

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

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
	"answered_in_time":     {history.AnsweredInTime},
	"fresh_or_shed":        {history.Fresh, history.RefusedPromptly},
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

type measureFunc func(*Window) (float64, error)

type parseFunc func(argument string) (measureFunc, error)

var measures = map[string]struct {
	unit  unit
	parse parseFunc
}{
	"share":        {unitShare, bindOutcome((*Window).measureShare)},
	"count":        {unitNumber, bindOutcome((*Window).measureCount)},
	"decline":      {unitShare, bindOutcome((*Window).measureDecline)},
	"worst_second": {unitShare, bindMetric((*Window).measureWorstSecond)},
	"longest_gap":  {unitSeconds, bindMetric((*Window).measureLongestGap)},
	"span":         {unitSeconds, bindMetric((*Window).measureSpan)},
	"time_to":      {unitSeconds, parseTimeTo},
	"whole_pages":  {unitShare, bindNothing((*Window).measureWholePages)},
	"p999":         {unitSeconds, bindNothing((*Window).measureTailLatency)},
	"page_p99":     {unitSeconds, bindNothing((*Window).measurePageLatency)},

	"goodput":       {unitShare, bindNothing((*Window).measureGoodput)},
	"fresh_replies": {unitNumber, bindNothing((*Window).countFreshReplies)},

	"origin_reads":         {unitNumber, bindNothing((*Window).measureOriginReads)},
	"origin_use":           {unitShare, bindNothing((*Window).measureOriginUse)},
	"origin_reads_per_key": {unitNumber, bindNothing((*Window).measureOriginReadsPerKey)},
	"miss_use":             {unitShare, bindNothing((*Window).measureMissUse)},

	"increase":        {unitNumber, bindSeries((*Window).measureIncrease)},
	"max":             {unitNumber, bindSeries((*Window).measureMax)},
	"memory_use":      {unitShare, bindNothing((*Window).measureMemoryUse)},
	"cpu_over_median": {unitNumber, bindNothing((*Window).measureCPUOverMedian)},
	"max_cpu":         {unitShare, bindNothing((*Window).measureMaxCPU)},
	"median_cpu":      {unitShare, bindNothing((*Window).measureMedianCPU)},
	"log_lines":       {unitNumber, bindArgument(regexp.Compile, (*Window).countLogLines)},
}

func bindArgument[Argument any](parse func(string) (Argument, error), measure func(*Window, Argument) (float64, error)) parseFunc {
	return func(text string) (measureFunc, error) {
		argument, err := parse(text)
		return func(w *Window) (float64, error) { return measure(w, argument) }, err
	}
}

func bindOutcome(measure func(*Window, outcome) (float64, error)) parseFunc {
	return bindArgument(parseOutcome, measure)
}

func bindMetric(measure func(*Window, history.Metric) (float64, error)) parseFunc {
	return bindArgument(parseMetric, measure)
}

func bindSeries(measure func(*Window, string) (float64, error)) parseFunc {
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
	return outcomes[name], CheckMembers("outcome", []string{name}, slices.Sorted(maps.Keys(outcomes)))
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
	return func(w *Window) (float64, error) {
		duration, isReached := w.Score.FindRecovery(metric, share)
		if !isReached {
			return 0, errors.New("not reached")
		}
		return duration.Seconds(), nil
	}, errors.Join(metricError, shareError)
}

func (w *Window) measureShare(o outcome) (float64, error) { return o.getShare(w.Score.Counts) }

func (w *Window) measureCount(o outcome) (float64, error) {
	return float64(o.count(w.Score.Counts)), nil
}

// measureDecline compares the window with the second half of the time before the fault.
func (w *Window) measureDecline(o outcome) (float64, error) {
	if w.FaultAt.IsZero() {
		return 0, errors.New(`no step has the mark "fault"`)
	}
	earlier := w.Filter
	earlier.From, earlier.To = w.FaultAt.Add(-w.FaultAt.Sub(w.Start)/2), w.FaultAt
	earlierShare, earlierError := o.getShare(w.History.Score(earlier).Counts)
	share, err := o.getShare(w.Score.Counts)
	return earlierShare - share, errors.Join(earlierError, err)
}

func (w *Window) measureWorstSecond(metric history.Metric) (float64, error) {
	_, err := w.measureShare(outcome{metric})
	share, _ := w.Score.GetWorstSecond(metric)
	return share, err
}

func (w *Window) measureLongestGap(metric history.Metric) (float64, error) {
	_, err := w.measureShare(outcome{metric})
	return w.History.FindLongestGap(w.Filter, metric).Seconds(), err
}

func (w *Window) measureSpan(metric history.Metric) (float64, error) {
	_, err := w.measureShare(outcome{metric})
	return w.History.FindSpan(w.Filter, metric).Seconds(), err
}

func (w *Window) measureWholePages() (float64, error) {
	if w.Score.Pages == 0 {
		return 0, errors.New("no page was offered")
	}
	return w.Score.GetWholePageShare(), nil
}

func (w *Window) measureTailLatency() (float64, error) {
	if w.Score.P999 == history.Unbounded {
		return 0, errors.New("no reply")
	}
	_, err := w.measureShare(outcome{history.Fresh})
	return w.Score.P999.Seconds(), err
}

func (w *Window) measureMedianPageLatency() (float64, error) {
	return w.convertPageLatency(w.Score.PageP50)
}

func (w *Window) measurePageLatency() (float64, error) { return w.convertPageLatency(w.Score.PageP99) }

func (w *Window) convertPageLatency(quantile time.Duration) (float64, error) {
	if quantile == history.Unbounded {
		return 0, errors.New("no reply")
	}
	_, err := w.measureWholePages()
	return quantile.Seconds(), err
}

func (w *Window) measureGoodput() (float64, error) {
	if w.PeakRate == 0 {
		return 0, errors.New("the capacity was not measured")
	}
	return float64(w.Score.Counts[history.Fresh]) / w.Filter.To.Sub(w.Filter.From).Seconds() / w.PeakRate, nil
}

// countFreshReplies counts the reads that were both scheduled and answered fresh
// in the window, so that a delay in the client cannot carry a read past its end.
func (w *Window) countFreshReplies() (float64, error) {
	end := w.Filter.To.Sub(w.History.Start())
	_, err := w.measureShare(outcome{history.Fresh})
	return float64(w.countReads(func(read *history.Operation) bool { return read.Outcome == history.OutcomeOK && read.Received < end })), err
}

func (w *Window) countReads(matches func(*history.Operation) bool) (readCount int64) {
	w.History.Visit(w.Filter, func(operation *history.Operation) {
		if !operation.Kind.IsWrite() && matches(operation) {
			readCount++
		}
	})
	return readCount
}

func (w *Window) measureOriginReads() (float64, error) {
	return float64(w.OriginReads), nil
}

func (w *Window) measureOriginReadsPerKey() (float64, error) {
	keys := map[history.Key]struct{}{}
	w.History.Visit(w.Filter, func(operation *history.Operation) {
		if !operation.Kind.IsWrite() {
			keys[operation.Key] = struct{}{}
		}
	})
	_, err := w.measureShare(outcome{history.Fresh})
	return float64(w.OriginReads) / float64(len(keys)), err
}

// getBudget returns the origin reads that the budget allows in the window.
func (w *Window) getBudget() float64 {
	return float64(w.OriginBudget) * w.Filter.To.Sub(w.Filter.From).Seconds()
}

func (w *Window) measureOriginUse() (float64, error) {
	readCount, err := w.measureOriginReads()
	return readCount / w.getBudget(), err
}

// measureMissUse counts each key version that the selected reads got from the
// origin once. That is a lower bound on their part of the budget.
func (w *Window) measureMissUse() (float64, error) {
	type keyVersion struct {
		key     history.Key
		version keyspace.Version
	}
	fetched := map[keyVersion]struct{}{}
	w.History.Visit(w.Filter, func(operation *history.Operation) {
		if operation.Outcome == history.OutcomeOK && operation.Source == history.SourceOrigin {
			fetched[keyVersion{operation.Key, operation.Version}] = struct{}{}
		}
	})
	return float64(len(fetched)) / w.getBudget(), nil
}

func (w *Window) getIncreases(series string) (increases []float64, err error) {
	for _, p := range w.Processes {
		samples, err := p.getSamples(series)
		if err != nil {
			return nil, err
		}
		increases = append(increases, sumIncrease(samples, series, w.Filter.From, w.Filter.To))
	}
	return increases, nil
}

func (w *Window) measureIncrease(series string) (total float64, err error) {
	increases, err := w.getIncreases(series)
	for _, increase := range increases {
		total += increase
	}
	return total, err
}

func (w *Window) measureMax(series string) (float64, error) {
	var values []float64
	for _, p := range w.Processes {
		samples, err := p.getSamples(series)
		if err != nil {
			return 0, err
		}
		values = append(values, listValues(samples, series, w.Filter.From, w.Filter.To)...)
	}
	return getMax(values)
}

func (w *Window) measureMemoryUse() (float64, error) {
	var shares []float64
	for _, p := range w.Processes {
		for _, residentBytes := range listValues(slices.Concat(p.Samples, p.KernelSamples), MemorySeries, w.Filter.From, w.Filter.To) {
			shares = append(shares, residentBytes/float64(p.MemoryLimitBytes))
		}
	}
	return getMax(shares)
}

func getMax(values []float64) (float64, error) {
	if len(values) == 0 {
		return 0, errors.New("no sample was taken")
	}
	return slices.Max(values), nil
}

// getCPUShares returns the median and the greatest of the processes' CPU times, over the window's length.
func (w *Window) getCPUShares() (median, greatest float64, err error) {
	cpuSeconds, err := w.getIncreases(CPUSeries)
	if err != nil {
		return 0, 0, err
	}
	slices.Sort(cpuSeconds)
	count, length := len(cpuSeconds), w.Filter.To.Sub(w.Filter.From).Seconds()
	return (cpuSeconds[(count-1)/2] + cpuSeconds[count/2]) / 2 / length, cpuSeconds[count-1] / length, nil
}

func (w *Window) measureMaxCPU() (float64, error) {
	_, greatest, err := w.getCPUShares()
	return greatest, err
}

func (w *Window) measureMedianCPU() (float64, error) {
	median, _, err := w.getCPUShares()
	return median, err
}

func (w *Window) measureCPUOverMedian() (float64, error) {
	median, greatest, err := w.getCPUShares()
	if err == nil && median == 0 {
		err = errors.New("the median CPU time is 0")
	}
	return greatest / median, err
}

// countLogLines searches whole log files, whatever the window's interval.
func (w *Window) countLogLines(pattern *regexp.Regexp) (lineCount float64, err error) {
	for _, p := range w.Processes {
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
