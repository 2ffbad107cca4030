package loadgen

import (
	"sync"

	"example.com/lodestar/internal/verify/history"
)

// fleetWriteInterval is the number of writes of which one goes through the fleet.
const fleetWriteInterval = 10

// Database is the origin's database, as an application writes it without Lodestar.
type Database interface {
	// Write sets key, or deletes it if value is nil.
	Write(key history.Key, value []byte) history.Outcome
}

func (g *Generator) shouldUseDatabase() bool {
	return g.options.Database != nil && g.writeCount.Add(1)%fleetWriteInterval != 0
}

// databaseClient writes to Options.Database.
type databaseClient struct{ *region }

func (databaseClient) Close() error { return nil }

func (d databaseClient) startCall(c *call) { d.workers.Start(c) }

func (d databaseClient) performCall(c *call) {
	d.writeDatabase(&c.operations[0], 0)
	c.isRecorded = true
	d.finishCall(c)
}

// writeDatabase performs and records one write. valueBytes is as in Request.
func (g *Generator) writeDatabase(operation *history.Operation, valueBytes int) {
	var value []byte
	if operation.Kind == history.KindSet {
		value = g.newValue(operation.Key, valueBytes)
		operation.Digest = history.DigestValue(value)
	}
	operation.Sent = g.history.Now()
	operation.Outcome = g.options.Database.Write(operation.Key, value)
	operation.Received = g.history.Now()
	g.history.Append(*operation)
}

// CommitMostWrites commits the database's share of the writes among requests, and
// returns the other requests. They include the last one, whose acknowledgement
// shows that the commits are in the log.
func (g *Generator) CommitMostWrites(requests []Request) (remaining []Request) {
	operations := make([]history.Operation, len(requests))
	var writers sync.WaitGroup
	for index, request := range requests {
		if request.Kind.IsWrite() && index < len(requests)-1 && g.shouldUseDatabase() {
			operations[index] = g.regions[0].newOperation(history.ClassProbe, request.Kind, request.Key, g.history.Now())
			writers.Go(func() { g.writeDatabase(&operations[index], request.ValueBytes) })
		}
	}
	writers.Wait()
	for index, request := range requests {
		if operations[index].Outcome != history.OutcomeCommitted {
			remaining = append(remaining, request)
		}
	}
	return remaining
}
