package router

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
)

// reusedRead starts again with another key as soon as it has ended, as a gateway's fill does.
type reusedRead struct {
	Operation
	t             *testing.T
	isPending     bool
	answeredCount *int
}

func (r *reusedRead) HandleOutcome(outcome *Outcome) {
	if !r.isPending {
		r.t.Fatalf("the read of %s has ended twice", r.Key)
	}
	if r.isPending = false; outcome.Status != frontend.StatusOK {
		return
	}
	if *r.answeredCount++; string(outcome.Value) != string(r.Key) {
		r.t.Fatalf("the read of %s has the value of %s", r.Key, outcome.Value)
	}
}

// echoNode answers each read with its key.
type echoNode struct {
	channel *channel
	// unanswered holds the reads with an ID below nextID.
	unanswered []native.Reply
	nextID     uint64
	// A stall starts in stallShare of the ticks.
	stallShare     float64
	remainingStall time.Duration
}

func (n *echoNode) receiveReads() {
	for ; n.nextID < n.channel.attempts.unsentID; n.nextID++ {
		if found := n.channel.attempts.find(n.nextID); found != nil && found.operation != nil {
			result := frontend.Result{Status: frontend.StatusOK, Exists: true, Version: 1, Value: found.operation.Key}
			n.unanswered = append(n.unanswered, native.Reply{ID: n.nextID, Result: result})
		}
	}
}

// formatOutput returns a pong and some of the replies, of which a few are refusals, or nothing during a stall.
func (n *echoNode) formatOutput(random *rand.Rand) []byte {
	if n.remainingStall <= 0 && random.Float64() < n.stallShare {
		n.remainingStall = time.Duration(random.IntN(150)) * time.Millisecond
	}
	if n.remainingStall -= TickInterval; n.remainingStall > 0 {
		return nil
	}
	output, delayed := native.AppendFrame(nil, native.TypePong, nil), n.unanswered[:0]
	for _, reply := range n.unanswered {
		switch draw := random.IntN(100); {
		case draw < 75:
			delayed = append(delayed, reply)
		case draw == 75:
			output = native.AppendReply(output, &native.Reply{ID: reply.ID, Result: frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalOverloaded}})
		default:
			output = native.AppendReply(output, &reply)
		}
	}
	n.unanswered = delayed
	return output
}

// Resident reads, hedges, redirects and resends each give a read a further attempt, and any of them may be answered late.
func TestLateReplyNeverAnswersAReusedOperation(t *testing.T) {
	for seed := range uint64(16) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(Config{})
		nodes := []*echoNode{{channel: f.channels[0]}, {channel: f.channels[1]}}
		answeredCount, keyCount := 0, 0
		reads := make([]reusedRead, 16)
		for step := range 8000 {
			if step%1000 == 0 {
				// A node is found to keep stalling only while the other is not, so that verdict can come between its stalls.
				nodes[0].stallShare, nodes[1].stallShare = 0.02*float64(random.IntN(2)), 0.02*float64(random.IntN(2))
				status := native.Status{IsReady: true}
				if step%4000 < 3000 {
					status.Warming = frontend.NewPartitionSet(0)
				}
				f.deliver(0, native.AppendFrame(nil, native.TypeStatus, &status))
			}
			for index := range reads {
				if read := &reads[index]; !read.isPending && random.IntN(2) == 0 {
					keyCount++
					read.t, read.answeredCount, read.isPending, read.Handler, read.Key = t, &answeredCount, true, read, fmt.Appendf(nil, "key-%d", keyCount)
					f.Submit(f.now, &read.Operation)
				}
			}
			f.Advance(f.now.Add(TickInterval))
			for index, node := range nodes {
				node.receiveReads()
				f.deliver(index, node.formatOutput(random))
			}
		}
		if statistics := f.GetStatistics(); answeredCount < keyCount/2 || statistics.HedgeCount == 0 || nodes[0].channel.residentEndID == 0 {
			t.Errorf("seed %d: %d of %d reads were answered, with %d hedges and resident reads up to ID %d, expected half and some of each",
				seed, answeredCount, keyCount, statistics.HedgeCount, nodes[0].channel.residentEndID)
		}
	}
}
