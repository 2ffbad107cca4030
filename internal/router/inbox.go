package router

import (
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend/native"
)

// maxInboxBytes is the size from which the reader of the connections waits for an inbox's dispatcher.
const maxInboxBytes = 256 << 10

// forwardedRunBytes covers a forwardedRun.
const forwardedRunBytes = 128

// forwardedRun is consecutive results of one frame, still encoded, that belong to one dispatcher.
type forwardedRun struct {
	connection *Connection
	decoder    native.ResultsDecoder
	// receivedAt is the time of the first dispatcher's turn. The recipient's own turn may have begun before the results arrived.
	receivedAt clock.Instant
}

// forwardedResults holds runs, and the bytes to which they refer.
type forwardedResults struct {
	runs []forwardedRun
	data []byte
}

// inbox passes results from the first dispatcher to another. It is safe for concurrent use.
type inbox struct {
	queuedBytes atomic.Int64
	mutex       sync.Mutex
	queued      forwardedResults
	// spare belongs to the receiver. It replaces queued.
	spare forwardedResults
}

// add copies body, which start is about to decode.
func (i *inbox) add(receivedAt clock.Instant, connection *Connection, start *native.ResultsDecoder, body []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	offset := len(i.queued.data)
	i.queued.data = append(i.queued.data, body...)
	i.queued.runs = append(i.queued.runs, forwardedRun{connection, start.Fork(i.queued.data[offset:]), receivedAt})
	i.queuedBytes.Add(int64(len(body) + forwardedRunBytes))
}

// take also loads the topology, which is thus neither older than the results nor ahead of any that remain.
func (i *inbox) take(published *atomic.Pointer[topology]) (forwardedResults, *topology) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	taken := i.queued
	i.queued, i.spare = i.spare, forwardedResults{}
	i.queuedBytes.Store(0)
	return taken, published.Load()
}

func (i *inbox) recycle(delivered forwardedResults) {
	clear(delivered.runs)
	if cap(delivered.data)+cap(delivered.runs)*forwardedRunBytes <= 2*maxInboxBytes {
		i.spare = forwardedResults{delivered.runs[:0], delivered.data[:0]}
	}
}

// IsInboxFull reports whether the reader of the connections must let this dispatcher have a turn
// before it reads more. It is safe for concurrent use.
func (d *Dispatcher) IsInboxFull() bool { return d.inbox.queuedBytes.Load() >= maxInboxBytes }

// handleResults delivers this dispatcher's results, and forwards those of the others.
func (d *Dispatcher) handleResults(connection *Connection, frame native.Frame) error {
	decoder := native.NewResultsDecoder(frame.Body)
	decoder.DiscardedBytes = frame.MissingBytes
	for len(decoder.GetRest()) > 0 {
		if index := decoder.PeekID() >> dispatcherIDShift; index == uint64(d.index) {
			d.deliverResults(d.now, connection, &decoder)
		} else {
			d.forwardResults(connection, &decoder, index)
		}
	}
	return decoder.GetError()
}

// forwardResults consumes the results of the dispatcher with this index, up to the next of another.
func (d *Dispatcher) forwardResults(connection *Connection, decoder *native.ResultsDecoder, index uint64) {
	start := *decoder
	for len(decoder.GetRest()) > 0 && decoder.PeekID()>>dispatcherIDShift == index {
		decoder.DecodeResult(&d.reply.Result)
	}
	if body := start.GetRest(); index < uint64(len(d.router.dispatchers)) {
		d.router.dispatchers[index].inbox.add(d.now, connection, &start, body[:len(body)-len(decoder.GetRest())])
		d.recipients |= 1 << index
	}
}

func (d *Dispatcher) wakeRecipients() {
	for index := range d.recipients.listIndexes() {
		d.router.transport.WakeDispatcher(index)
	}
	d.recipients = 0
}

func (d *Dispatcher) deliverForwarded(results forwardedResults) {
	for index := range results.runs {
		run := &results.runs[index]
		d.deliverResults(run.receivedAt, run.connection, &run.decoder)
	}
	d.inbox.recycle(results)
}
