package resp

import (
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
)

// The reads between two writes of a key delay the second write, and with it all later writes to the shard.
// To avoid a round trip for each such key, they take the state that the first write's acknowledgement returns.
//
// That requires reads that were received before the node got the first write. Its commit is then within
// each read's interval, so its state is fresh, strict and monotonic.

var overwrittenRefusal = frontend.Result{
	Status: frontend.StatusRefused, RetryAfter: quota.Refusal.RetryAfter,
	Reason: "the key's preceding write returned no value, and its next write has been sent",
}

// getPrecedingWrite returns the write for which a read behind o waits. o is a write or a waiting read.
func (o *operation) getPrecedingWrite() *operation {
	if o.isRead() {
		return o.precedingWrite
	}
	return o
}

// requestWrittenState asks for the state that answers the reads up to lastRead, if their write has not reached the node.
// A write whose condition is unmet would return none.
func (p *pipeline) requestWrittenState(lastRead *operation) {
	write := lastRead.precedingWrite
	if lastRead.state != stateWaiting || write.request.Condition != nil || write.state != stateWaiting && write.submitIndex != p.loop.submitCount {
		return
	}
	if !p.memory.reads.ReserveOptional(len(write.request.Value)) {
		p.backpressureCount = p.replies.count
		return
	}
	write.request.ReturnsState, write.reservedBytes = true, len(write.request.Value)
	lastRead.successor.canOvertakeReads = true
}

// canOvertake reports whether a state is expected for the reads that block write.
func (p *pipeline) canOvertake(write *operation) bool {
	return write.canOvertakeReads && !p.loop.server.missingStates.containsKey(p.loop.getRoundTime(), write.request.Key)
}

// applyWrittenState finishes the reads that wait for write, which has ReturnsState and has settled.
// Without a state, it leaves them to the node unless the next write has overtaken them.
func (p *pipeline) applyWrittenState(write *operation) {
	nextWrite := write.successor
	for nextWrite.isRead() {
		nextWrite = nextWrite.successor
	}
	kind := write.result.WrittenKind
	hasState := write.result.Status == frontend.StatusOK && (kind == keyspace.KindValue || kind == keyspace.KindAbsent) && !write.lacksValue()
	if !hasState && nextWrite.state == stateWaiting {
		nextWrite.canOvertakeReads = false
		return
	}
	for read := write.successor; read != nextWrite && read.state == stateWaiting; read = read.successor {
		read.outcome, read.state = outcome{result: overwrittenRefusal}, stateFinished
		read.reply.pendingCount--
		if hasState {
			read.outcome = makeReadOutcome(&write.result, read.request.MinVersion)
		}
		// The reads share the value, and the last of them is sent last.
		if read.successor == nextWrite {
			read.reservedBytes, write.reservedBytes = write.reservedBytes, 0
		}
	}
	// Writes overtake reads only after a state has arrived, so that reads are answered while all writes fail.
	if hasState {
		p.startWaitingWrites(p.locateShard(write), true)
	}
}

func makeReadOutcome(written *frontend.Result, minVersion keyspace.Version) outcome {
	if minVersion > written.Version {
		return outcome{result: frontend.Result{Status: frontend.StatusInvalid, Reason: frontend.ReasonNoSuchVersion}}
	}
	return outcome{valueBytes: len(written.Value), result: frontend.Result{
		Status: frontend.StatusOK, Source: frontend.SourcePeer, Version: written.Version,
		Exists: written.WrittenKind == keyspace.KindValue, Value: written.Value,
	}}
}
