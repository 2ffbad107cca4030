package operate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/status"
)

var nodeScanTexts = map[status.NodeScanState]string{
	status.NodeScanWaiting:   "is not ready",
	status.NodeScanReceiving: "is receiving rows",
	status.NodeScanCopying:   "is copying the rows that it missed from other regions",
	status.NodeScanSaving:    "has every row and is writing its snapshot",
}

// WarmProgress sums the scans of all shards.
type WarmProgress struct {
	warmCounts
	estimatedRowCount, evictionCount       uint64
	isResumed, isScanning, isBudgetLimited bool
	// hasEmptyShard is set while a log, such as a new one, knows no cache node.
	hasEmptyShard bool
	// originFailure is empty unless an origin cannot scan now.
	originFailure string
	// unfinishedNodes describes each node that is still to finish, those that make no progress first.
	unfinishedNodes []string
	// discardedFamilies is sorted. coldFamilies are those of them whose own scan kept restarting.
	discardedFamilies, coldFamilies []string
}

// warmCounts changes with any progress.
type warmCounts struct {
	RowCount uint64
	// RestartCount is how often a scan started again from its first row.
	RestartCount                                     int
	copyingNodeCount, savingNodeCount, doneNodeCount int
}

func summarizeScans(scans []*shardScan) *WarmProgress {
	p := new(WarmProgress)
	for _, scan := range scans {
		p.RowCount += scan.progress.RowCount
		p.RestartCount += scan.progress.RestartCount
		p.estimatedRowCount += scan.progress.EstimatedRowCount
		p.isResumed = p.isResumed || scan.isResumed
		p.isScanning = p.isScanning || !scan.progress.HasEnded
		p.isBudgetLimited = p.isBudgetLimited || scan.progress.IsBudgetLimited
		if scan.originErr != nil {
			p.originFailure = scan.originErr.Error()
		} else if scan.progress.Failure != "" {
			p.originFailure = scan.origin.Name + ": " + scan.progress.Failure
		}
		if len(scan.nodes) == 0 {
			p.hasEmptyShard, p.originFailure = true, scan.origin.Name+": no cache node has joined its log"
		}
		for _, node := range scan.nodes {
			p.addNode(node)
		}
	}
	return p
}

func (p *WarmProgress) addDiscardedFamilies(families []string) {
	p.discardedFamilies = slices.Compact(slices.Sorted(slices.Values(append(p.discardedFamilies, families...))))
}

func (p *WarmProgress) addNode(node nodeScan) {
	p.addDiscardedFamilies(node.DiscardedFamilies)
	p.evictionCount += node.EvictionCount
	text := node.name + " " + nodeScanTexts[node.State]
	switch {
	case node.err != nil:
		p.unfinishedNodes = slices.Insert(p.unfinishedNodes, 0, node.name+": "+node.err.Error())
	case node.State == status.NodeScanWaiting:
		p.unfinishedNodes = slices.Insert(p.unfinishedNodes, 0, text)
	case node.State != status.NodeScanComplete:
		p.unfinishedNodes = append(p.unfinishedNodes, text)
	}
	switch node.State {
	case status.NodeScanCopying:
		p.copyingNodeCount++
	case status.NodeScanSaving:
		p.savingNodeCount++
	case status.NodeScanComplete:
		p.doneNodeCount++
	}
}

func (p *WarmProgress) report(reporter *progress.Reporter) {
	if p.isBudgetLimited {
		reporter.ReportNotice(budgetLimitNotice)
	}
	label := "Scanning"
	if p.RestartCount > 0 {
		label = fmt.Sprintf("Scanning again (pass %d), because some partition has lost rows in every region", p.RestartCount+1)
	}
	switch {
	case p.originFailure != "" || !p.isScanning || p.RowCount == 0:
		reporter.ReportText("Waiting for " + p.describeWait())
	case p.RowCount < p.estimatedRowCount:
		reporter.ReportCount(label, int64(p.RowCount), int64(p.estimatedRowCount), "rows")
	default:
		reporter.ReportText(label + ": " + p.formatRows())
	}
}

func (p *WarmProgress) formatRows() string { return humanize.Comma(int64(p.RowCount)) + " rows" }

func (p *WarmProgress) describeWait() string {
	if p.originFailure != "" || len(p.unfinishedNodes) == 0 {
		return cmp.Or(p.originFailure, "the first replies")
	}
	return fmt.Sprintf("%d of %d cache nodes; %s", len(p.unfinishedNodes), len(p.unfinishedNodes)+p.doneNodeCount, p.unfinishedNodes[0])
}

func (p *WarmProgress) explainStop(cause error) error {
	return fmt.Errorf("%w, after %s, while waiting for %s; the same command resumes the scan", cause, p.formatRows(), p.describeWait())
}

// String describes a finished scan.
func (p *WarmProgress) String() string {
	text := fmt.Sprintf("Scanned %s into %d cache nodes.", p.formatRows(), p.doneNodeCount)
	if p.isResumed {
		text = "Resumed an earlier scan. " + text
	}
	for _, family := range p.coldFamilies {
		text += fmt.Sprintf(" Family %q is not warm, because it is discarded faster than it can be scanned.", family)
	}
	if p.evictionCount > 0 {
		text += fmt.Sprintf(" They evicted or dropped %s entries meanwhile, so cache.memory does not hold every row.", humanize.Comma(int64(p.evictionCount)))
	}
	return text
}
