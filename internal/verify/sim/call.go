package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/history"
)

// caller records the calls that one process handles.
type caller struct {
	*environment
	recorder *recorder
	process  *process
}

func (f *fleet) newCaller(p *process) *caller {
	n := &caller{environment: f.environment, recorder: f.recorder, process: p}
	p.calls = map[time.Duration]*call{}
	p.onStop = append(p.onStop, n.abandonCalls)
	return n
}

// call is an operation in progress.
type call struct {
	history.Operation
	request frontend.Request
	// onFinish, unless it is nil, receives the finished operation.
	onFinish func(*history.Operation)
	// value is that of the reply, if keepsValue is set.
	value               []byte
	keepsValue, isUnmet bool
}

// sendCall registers c as sent to this node now.
func (n *caller) sendCall(c *call) {
	c.Node, c.Region = n.process.machine.historyID, history.RegionID(n.process.machine.rank%n.Regions)
	c.Sent = n.recorder.takeTimestamp()
	c.Scheduled = c.Sent
	n.process.calls[c.Sent] = c
}

// finishCall records the node's answer to c.
func (n *caller) finishCall(c *call, result *frontend.Result) {
	c.setResult(result)
	if c.HasVersion() && !c.Kind.IsWrite() {
		n.checkInvalidations(&c.Operation)
	}
	if result.IsStale && !c.request.AllowsStale {
		n.addViolation("a reply is marked stale although its read cannot carry the mark", n.recorder.formatOperation(&c.Operation))
	}
	n.receiveReply(c)
}

// receiveReply records c, whose outcome is set, as received by its client now.
func (n *caller) receiveReply(c *call) {
	delete(n.process.calls, c.Sent)
	c.Received = n.recorder.takeTimestamp()
	n.checkShard(&c.Operation)
	n.recorder.recordOperation(&c.Operation)
	if c.onFinish != nil {
		c.onFinish(&c.Operation)
	}
}

// abandonCalls ends the calls of a node that has stopped.
func (n *caller) abandonCalls() {
	for _, sent := range slices.Sorted(maps.Keys(n.process.calls)) {
		n.process.calls[sent].Outcome = history.OutcomeUnknown
		n.receiveReply(n.process.calls[sent])
	}
}

// checkInvalidations judges a read at the moment at which the node answers it.
func (n *caller) checkInvalidations(read *history.Operation) {
	applied, exists := n.process.machine.invalidations[read.Key]
	if !exists {
		return
	}
	n.count("checked: applied invalidation")
	if read.Version < applied.version {
		n.addViolation(fmt.Sprintf("%v returned version %d of %v after it applied the record of version %d, delivered at %.6fs",
			n.process.machine, read.Version, read.Key, applied.version, applied.deliveredAt.Seconds()), n.recorder.formatOperation(read))
	}
}

func (c *call) setResult(result *frontend.Result) {
	c.Outcome = [...]history.Outcome{
		frontend.StatusOK: history.OutcomeOK, frontend.StatusRefused: history.OutcomeRefused,
		frontend.StatusUnknown: history.OutcomeUnknown, frontend.StatusInvalid: history.OutcomeInvalid,
	}[result.Status]
	c.Version = result.Version
	c.setConditionResult(result)
	if c.Outcome != history.OutcomeOK || c.Kind.IsWrite() {
		return
	}
	c.Source = history.ParseSource(result.Source.String())
	if result.Exists {
		c.Digest = history.DigestValue(result.Value)
	}
	if result.IsStale {
		c.Outcome = history.OutcomeStale
	}
}
