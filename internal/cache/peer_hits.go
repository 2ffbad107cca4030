package cache

import (
	"slices"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// peerReader is the hit path for the fetches of other nodes.
type peerReader struct {
	*localReader
	// keys are those of the fetches at messageIndexes.
	keys           [][]byte
	messageIndexes []int
	results        [localBatchSize]frontend.Result
	reply          wire.FetchReply
}

// answerFetches answers hits only while the tick runs, which
// measures the queue of fetches, and finds spare capacity. A fetch in a turn starts the tick.
func (s *peerServer) answerFetches(receivedAt clock.Instant, messages []wire.Message, output rpc.Output) []wire.Message {
	if !s.isReady.Load() || !s.isTickScheduled.Load() || !s.shedder.HasSpareCapacity(receivedAt) {
		return messages
	}
	r, _ := s.readers.Get().(*peerReader)
	if r == nil {
		r = &peerReader{localReader: s.partitions.newLocalReader(s.metrics.peerFetches)}
	}
	defer s.readers.Put(r)
	r.collectKeys(messages)
	for start := 0; start < len(r.keys) && output.GetBufferedBytes() < idlePeerBytes; {
		count := r.ReadLocalWithEvidence(receivedAt, r.keys[start:], r.results[:])
		for index, messageIndex := range r.messageIndexes[start : start+count] {
			if r.sendHit(messages[messageIndex].(*wire.Fetch), &r.results[index], output) {
				messages[messageIndex] = nil
			}
		}
		start += count
	}
	return slices.DeleteFunc(messages, func(message wire.Message) bool { return message == nil })
}

func (r *peerReader) collectKeys(messages []wire.Message) {
	r.keys, r.messageIndexes = r.keys[:0], r.messageIndexes[:0]
	// No earlier use of a pooled reader may affect a simulation.
	r.batchSize, r.largeBuffer = localBatchSize, nil
	for index, message := range messages {
		if fetch, isFetch := message.(*wire.Fetch); isFetch {
			r.keys, r.messageIndexes = append(r.keys, fetch.Key), append(r.messageIndexes, index)
		}
	}
}

// sendHit reports whether result answers fetch, and fits in the connection's own part of the replyQueue.
func (r *peerReader) sendHit(fetch *wire.Fetch, result *frontend.Result, output rpc.Output) bool {
	evidence := result.Evidence
	isAcceptable := result.Status == frontend.StatusOK && evidence.LogID == fetch.Required.LogID && evidence.AsOf >= fetch.Required.Index
	if !isAcceptable || output.GetBufferedBytes()+len(result.Value) > idlePeerBytes {
		return false
	}
	r.reply = wire.FetchReply{ID: fetch.ID, Status: wire.FetchHit, Kind: keyspace.KindAbsent, Version: result.Version, Value: result.Value, Evidence: wire.Evidence(evidence)}
	if result.Exists {
		r.reply.Kind = keyspace.KindValue
	}
	output.Send(&r.reply)
	return true
}
