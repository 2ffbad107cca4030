package native

import (
	"encoding/binary"
	"fmt"
	"sync"

	"example.com/lodestar/internal/format/keylist"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
)

// The value in the answer to a read with ReadsChildren is a bundle:
//
//	size of the list's value, that value, frames of TypeResults
//
// A result's ID is the index of its child. The client reads by itself each child that has none,
// so a server omits those for which it has no memory or room, which are overtaken, or which another server may answer.

// childDeadlineDivisor leaves a part of the timeout for the reply, so that a slow child fails only itself.
const childDeadlineDivisor = 10

// AppendBundleStart appends the bundle of a list without any child's result.
func AppendBundleStart(destination, listValue []byte) []byte {
	return append(binary.AppendUvarint(destination, uint64(len(listValue))), listValue...)
}

// SplitBundle returns the list's value, and the argument of VisitBundleResults. Both alias bundle.
func SplitBundle(bundle []byte) (listValue, frames []byte, _ error) {
	c := cursor{data: bundle}
	listValue = c.takeBytes()
	return listValue, c.data, c.GetError()
}

// VisitBundleResults visits the results of a list with childCount children. Their values alias frames.
func VisitBundleResults(frames []byte, childCount int, visit func(index int, result *frontend.Result)) error {
	var result frontend.Result
	for len(frames) > 0 {
		frame, rest, err := SplitFrame(frames, wire.MaxFrameBytes)
		if err != nil || frame.MissingBytes > 0 || frame.Type != TypeResults {
			return newFrameError(frame)
		}
		decoder := NewResultsDecoder(frame.Body)
		for index, isDecoded := decoder.DecodeResult(&result); isDecoded; index, isDecoded = decoder.DecodeResult(&result) {
			if index >= uint64(childCount) {
				return fmt.Errorf("%w: a result has the index %d, expected less than %d", wire.ErrMalformed, index, childCount)
			}
			visit(int(index), &result)
		}
		if frames = rest; decoder.GetError() != nil {
			return decoder.GetError()
		}
	}
	return nil
}

// bundleBuilder holds a bundle within the limit of a value, and within the buffer limit.
type bundleBuilder struct {
	mutex   sync.Mutex // guards the fields below while children are in flight
	memory  quota.Account
	bundle  []byte
	encoder resultsEncoder
}

// completeList reads the children of list, which exists, and completes s with their bundle. It blocks.
func (s *submission) completeList(list frontend.Result) {
	b := &bundleBuilder{memory: quota.Account{BufferLimit: s.memory.BufferLimit}, bundle: AppendBundleStart(nil, list.Value)}
	defer b.memory.ReleaseAll()
	var children []keyDigest
	// The client finds an invalid list by itself.
	if keys, err := keylist.Decode(list.Value, true); err == nil && b.memory.ReserveOptional(3*len(list.Value)+len(keys)*requestBytes) {
		children = s.output.watchChildren(keys)
		defer s.output.unwatchChildren(children)
		options := s.Request
		if options.MinVersion, options.ReadyAt = 0, s.listServer.ReadClock(); options.Deadline != 0 {
			options.Deadline = options.Deadline.Add(-options.Deadline.Sub(options.ReceivedAt) / childDeadlineDivisor)
		}
		b.submitChildren(s.listServer.node, b.readLocalChildren(s.listServer, keys, &options))
	}
	b.encoder.finishFrame(b.bundle)
	list.Value = b.bundle
	s.deliverResult(&list, children)
}

// readLocalChildren returns the requests of the children that are no hits.
func (b *bundleBuilder) readLocalChildren(server *Server, keys []string, options *frontend.Request) (misses []*frontend.Request) {
	lookup := server.lookups.Get().(*lookup)
	defer server.lookups.Put(lookup)
	for start := 0; start < len(keys); {
		count := min(len(keys)-start, len(lookup.keys))
		for index := range count {
			lookup.keys[index], lookup.results[index] = []byte(keys[start+index]), frontend.Result{}
		}
		if !options.IsStrict {
			count = lookup.reader.ReadLocal(options.ReceivedAt, lookup.keys[:count], lookup.results[:count])
		}
		for index := range count {
			childIndex := start + index
			if lookup.results[index].Status == frontend.StatusOK {
				b.addResult(childIndex, &lookup.results[index])
				continue
			}
			request := *options
			request.Key, request.CopiesValue, request.Done = lookup.keys[index], true, func(result frontend.Result) { b.addResult(childIndex, &result) }
			misses = append(misses, &request)
		}
		lookup.releaseResults(count)
		start += count
	}
	return misses
}

// submitChildren returns once each request has completed.
func (b *bundleBuilder) submitChildren(node frontend.Node, requests []*frontend.Request) {
	if len(requests) == 0 {
		return
	}
	var pending sync.WaitGroup
	pending.Add(len(requests))
	for _, request := range requests {
		addResult := request.Done
		request.Done = func(result frontend.Result) {
			addResult(result)
			pending.Done()
		}
	}
	node.Submit(requests...)
	pending.Wait()
}

func (b *bundleBuilder) addResult(index int, result *frontend.Result) {
	if result.Status == frontend.StatusRefused && result.Code != frontend.RefusalOverBudget && result.Code != frontend.RefusalTimeout {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The bundle's capacity can be twice its size.
	if size := len(result.Value) + len(result.Reason); len(b.bundle)+size+maxEnvelopeBytes <= keyspace.MaxValueBytes && b.memory.ReserveOptional(2*size) {
		b.bundle = b.encoder.appendResult(b.bundle, uint64(index), result, false)
	}
}
