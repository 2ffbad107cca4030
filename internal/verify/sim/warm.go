package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/status"
)

const (
	renewalInterval = 250 * time.Millisecond
	// commandFailureShare is the share of renewals after which the command fails, and is run again later.
	commandFailureShare = 0.03
)

// scanOperator runs one scan of a shard after another during the faults, as lodestar warm does, and finishes the last.
type scanOperator struct {
	*environment
	fleet   *fleet
	shard   *shard
	request status.WarmRequest
	// unfinishedNodes is the result of the last renewal.
	unfinishedNodes []string
}

func (o *scanOperator) startScan() {
	o.request = status.WarmRequest{Family: choose(o.random, "", "", "price"), RowsPerSecond: choose(o.random, 0, 0, 10, 40, 10_000)}
	o.renewScan()
}

func (o *scanOperator) renewScan() {
	o.callProcess(cmp.Or(o.shard.findActiveOrigin(), o.shard.origin), func(p *process) {
		progress, err := p.originServer.GetScanner().RenewScan(o.request)
		if err == nil { // The lease of the previous scan may not have ended.
			o.request.ScanID = progress.ScanID
		}
		if progress.RestartCount > 0 {
			o.count("scan: another pass")
		}
	})
	o.unfinishedNodes = nil
	for _, m := range filter(o.shard.caches, (*machine).isRunning) {
		if state := o.renewAtNode(m); state != status.NodeScanComplete {
			o.unfinishedNodes = append(o.unfinishedNodes, fmt.Sprintf("%v has the state %q", m, state))
		}
	}
	switch {
	case len(o.unfinishedNodes) == 0:
		o.finishScan()
	case o.isInjectingFaults() && drawBool(o.random, commandFailureShare):
		o.count("scan: the command failed")
		o.world.Schedule(drawUniform(o.random, 2*status.WarmLease), o.renewScan)
	default:
		o.world.Schedule(renewalInterval, o.renewScan)
	}
}

func (o *scanOperator) finishScan() {
	o.callProcess(cmp.Or(o.shard.findActiveOrigin(), o.shard.origin), func(p *process) { p.originServer.GetScanner().PauseScan(o.request.ScanID) })
	if o.isInjectingFaults() {
		o.world.Schedule(renewalInterval, o.startScan)
	}
}

// callProcess runs call as a turn, unless m is down or paused.
func (o *scanOperator) callProcess(m *machine, call func(*process)) {
	if p := m.process; p != nil && p.pauseCount == 0 {
		p.Do(func() { call(p) })
	}
}

func (o *scanOperator) renewAtNode(m *machine) (state status.NodeScanState) {
	if o.request.ScanID == 0 {
		return state
	}
	o.callProcess(m, func(p *process) {
		progress, err := p.node.GetScanClient().RenewScan(o.request)
		requireNoError(err)
		o.count("scan: a node is " + string(progress.State))
		if state = progress.State; state == status.NodeScanComplete && o.LargeValueShare == 0 {
			o.checkResidentKeys(p)
		}
	})
	return state
}

// checkResidentKeys checks that a node that reports a complete scan has each of its keys that was never written.
func (o *scanOperator) checkResidentKeys(p *process) {
	o.count("checked: complete scan")
	for keyIndex := range o.Dataset.CountKeys() {
		key := dataset.AppendKeyAt(nil, keyIndex)
		isScanned := slices.Contains([]string{"", string(keyspace.GetFamily(key))}, o.request.Family)
		if !isScanned || o.fleet.recorder.getLog(parseKey(key)).mayBeWritten[parseKey(key)] {
			continue
		}
		if view := p.node.ExplainKey(&status.ExplainRequest{Key: key}); view.PartitionState != "unfollowed" && view.Entry == nil {
			o.addViolation(fmt.Sprintf("%v reports a complete scan, but lacks %s", p.machine, key))
		}
	}
}

// listUnfinishedNodes returns nothing while a node may be waiting for a donor that is down.
func (o *scanOperator) listUnfinishedNodes() []string {
	if o.fleet.isMappedNodeDown() {
		return nil
	}
	return o.unfinishedNodes
}

// estimateScanDuration covers the rest of one pass and the whole of another, with each written key read twice.
func (o *scanOperator) estimateScanDuration() time.Duration {
	rowsPerSecond := max(o.Budget-o.Admissions, 1)
	if o.request.RowsPerSecond > 0 {
		rowsPerSecond = min(rowsPerSecond, o.request.RowsPerSecond)
	}
	return time.Duration(4*o.Dataset.CountKeys()) * time.Second / time.Duration(rowsPerSecond)
}

func (n *cacheNode) observeScanChunk(chunk *wire.ScanChunk) {
	for _, entries := range chunk.Entries {
		n.checkEntries(entries, &chunk.Evidence)
	}
}
