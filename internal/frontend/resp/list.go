package resp

import (
	"bytes"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/keylist"
	"example.com/lodestar/internal/frontend"
)

// LS.LIST is executed twice. The first time leaves it in the input, and queues a read of its key that sends nothing. Once
// that has its result, the second time starts the children's reads. No later command starts in between, so all operations on a key
// are in reply order (I5). The exception is a run of LS.LIST commands, whose own keys are read together.

const (
	maxListRunLength = 64
	// maxHeldListBytes bounds the values of a run, apart from the first. The others are read again.
	maxHeldListBytes = 256 << 10
	// heldListBytes covers a heldList.
	heldListBytes = 256
)

// listKeysCommand is the definition of the reply that reads the keys of a run.
var listKeysCommand = &command{name: "ls.list", format: formatVersioned, isMultiKey: true}

// heldList is the first execution of one LS.LIST.
type heldList struct {
	// inputOffset is where the command starts in the connection's input.
	inputOffset int64
	keyHash     uint32
	// result is StatusPending until the read has ended, or if its value was not kept.
	result        frontend.Result
	reservedBytes int
	receivedAt    clock.Instant
	startNodeTime time.Duration
}

func (c *connection) executeList(w *workspace, arguments [][]byte, options readOptions, size int) executionStatus {
	p := &c.pipeline
	if p.releaseListsBefore(c.input.getExecutedBytes()); len(p.lists) == 0 || p.lists[0].result.Status == frontend.StatusPending {
		return c.readListKeys(w, arguments[0], options, size)
	}
	list := &p.lists[0]
	if list.result.Status != frontend.StatusOK {
		return c.rejectCommand(size, appendFailure(nil, &list.result))
	}
	childKeys, err := keylist.Decode(list.result.Value, list.result.Exists)
	if err != nil {
		return c.rejectCommand(size, appendErrorf(nil, "WRONGTYPE %v", err))
	}
	encoded := appendListStart(make([]byte, 0, 2*len(list.result.Value)+resultFramingBytes), &list.result, len(childKeys))
	w.keys = w.keys[:0]
	for _, key := range childKeys {
		encoded = appendBulk(encoded, key)
		w.keys = append(w.keys, encoded[len(encoded)-len(key)-len("\r\n"):][:len(key)])
	}
	if encoded = appendArrayHeader(encoded, len(childKeys)); len(childKeys) == 0 {
		c.queueReply(encoded)
		return c.finishCommand(size)
	}
	r, outcome := c.newReply(commands["ls.mget"], w.keys, readOptions{isStrict: options.isStrict}, encoded, 0)
	if r == nil {
		return c.deferOrRefuse(outcome, size)
	}
	// The two executions share one timeout, which runs while the connection awaits the node.
	receivedAt := w.lookup.receivedAt
	w.lookup.reset(max(list.receivedAt, receivedAt.Add(list.startNodeTime-p.nodeClock.getTime(c.loop.getRoundTime()))), w.keys)
	p.startReply(r, &w.lookup)
	w.lookup.receivedAt = receivedAt
	clear(w.keys)
	for index := range r.operations {
		// A later list that is also a child was read too early.
		if slices.ContainsFunc(p.lists[1:], func(later heldList) bool { return later.keyHash == r.operations[index].keyHash }) {
			p.releaseLists(len(p.lists))
			break
		}
	}
	return c.finishCommand(size)
}

// appendListStart appends what precedes the children's keys.
func appendListStart(output []byte, list *frontend.Result, childCount int) []byte {
	withoutValue := frontend.Result{Version: list.Version, IsStale: list.IsStale, Source: list.Source}
	return appendArrayHeader(appendResultEnd(appendArrayHeader(output, 5), formatVersioned, &withoutValue), childCount)
}

// readListKeys reads key, and the keys of the LS.LIST commands with the same options that directly follow its command.
func (c *connection) readListKeys(w *workspace, key []byte, options readOptions, size int) executionStatus {
	p, input := &c.pipeline, c.input.getUnexecuted()
	p.releaseLists(len(p.lists))
	lists := []heldList{{inputOffset: c.input.getExecutedBytes()}}
	w.keys = append(w.keys[:0], key)
	for offset := size; offset < len(input) && len(lists) < maxListRunLength; {
		var next frame
		keys, err := next.parse(input[offset:], w.keys)
		arguments, definition := keys[len(w.keys):], findCommand(next.name)
		if err != nil || !next.isComplete || definition == nil || !definition.isList || validateFrame(definition, &next, arguments) != nil || c.server.hasForeignKey(arguments[:1]) {
			break
		}
		if nextOptions, err := definition.parseOptions(arguments); err != nil || nextOptions != options {
			break
		}
		w.keys, lists = keys[:len(w.keys)+1], append(lists, heldList{inputOffset: lists[0].inputOffset + int64(offset)})
		offset += next.size
	}
	r, outcome := c.newReply(listKeysCommand, w.keys, options, nil, len(lists)*heldListBytes)
	if r == nil {
		return c.deferOrRefuse(outcome, size)
	}
	for index := range lists {
		lists[index].reservedBytes = heldListBytes
	}
	r.encoded, r.reservedBytes, p.lists = nil, r.reservedBytes-len(lists)*heldListBytes, lists
	w.lookup.reset(w.lookup.receivedAt, w.keys)
	p.startReply(r, &w.lookup)
	p.backpressureCount = p.replies.count
	c.stall.reset()
	return statusBlocked
}

// holdList keeps the result of the next operation of r, whose definition is listKeysCommand.
func (p *pipeline) holdList(r *reply, o *operation) {
	list, size, heldBytes := &p.lists[r.sentCount], len(o.result.Value), 0
	for index := range r.sentCount {
		heldBytes += p.lists[index].reservedBytes
	}
	list.keyHash, list.receivedAt, list.startNodeTime = o.keyHash, r.receivedAt, o.startNodeTime
	switch isFirst := r.sentCount == 0; {
	case !isFirst && heldBytes+size > maxHeldListBytes:
		return
	case o.reservedBytes >= size:
		o.reservedBytes -= size
	case o.earlierBytes >= size:
		o.earlierBytes -= size
	case p.memory.reads.ReserveOptional(size):
	case !isFirst:
		return
	default:
		size = 0 // The value is from the reply's storage, and so at most maxStoredValueBytes.
	}
	list.result, list.reservedBytes = o.result, list.reservedBytes+size
	if len(o.result.Value) <= maxStoredValueBytes {
		list.result.Value = bytes.Clone(o.result.Value)
	}
}

// releaseListsBefore forgets the lists of the commands that have been answered, also with a refusal.
func (p *pipeline) releaseListsBefore(inputOffset int64) {
	count := 0
	for count < len(p.lists) && p.lists[count].inputOffset < inputOffset {
		count++
	}
	p.releaseLists(count)
}

func (p *pipeline) releaseLists(count int) {
	for index := range count {
		p.memory.reads.Release(p.lists[index].reservedBytes)
	}
	clear(p.lists[:count])
	if p.lists = p.lists[count:]; len(p.lists) == 0 {
		p.lists = nil
	}
}
