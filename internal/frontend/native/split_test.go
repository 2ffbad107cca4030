package native

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/verify/testsize"
)

// drainingStream reports unsent bytes in 2 to 4 calls after each Write, as a blocking socket
// does when its writer goroutine finishes between two calls.
type drainingStream struct {
	multiplex.Stream
	writeCount, blockedCallCount int
}

func (s *drainingStream) Write(data []byte) error {
	s.writeCount++
	s.blockedCallCount = 2 + s.writeCount%3
	return s.Stream.Write(data)
}

func (s *drainingStream) GetUnsentBytes() int {
	if s.blockedCallCount == 0 {
		return s.Stream.GetUnsentBytes()
	}
	s.blockedCallCount--
	s.Wake()
	return 1
}

// newSplitTest has reads of distinct values between writes whose values consist of
// frames. Its limit refuses the largest write, which the server must then skip.
func newSplitTest(t *testing.T, wrap func(multiplex.Stream) multiplex.Stream) frontendtest.SplitTest {
	const keyCount = 127
	makeKey := func(index int) string { return fmt.Sprintf("price:{%03d}", index%keyCount) }
	makeValue := func(index int) string { return strings.Repeat(makeKey(index), 110) }
	frames := encodeRequests(newRead(0, makeKey(0)), Request{Operation: frontend.OperationDelete, Key: []byte(makeKey(1))})
	var input []byte
	expected := []frontend.Result{{}} // No request has the ID 0.
	for _, valueBytes := range []int{100, inputBufferBytes - 20, inputBufferBytes, keyspace.MaxValueBytes, 50_000} {
		var encoder ReadsEncoder
		for index := range 700 {
			read := newRead(uint64(len(expected)), makeKey(index))
			if index < 100 {
				input = AppendRequest(input, &read)
			} else {
				input = encoder.AppendRead(input, &read)
			}
			expected = append(expected, frontend.Result{Status: frontend.StatusOK, Value: []byte(makeValue(index))})
		}
		encoder.FinishFrame(input)
		value := bytes.Repeat(frames, valueBytes/len(frames)+1)[:valueBytes]
		input = AppendFrame(input, TypeWrite, &Write{Request{ID: uint64(len(expected)), Operation: frontend.OperationSet, Key: []byte("k"), Value: value}})
		if expected = append(expected, frontend.Result{Status: frontend.StatusOK}); valueBytes == keyspace.MaxValueBytes {
			expected[len(expected)-1].Status = frontend.StatusRefused
		}
	}
	return frontendtest.SplitTest{
		Input: input,
		NewServer: func() (func(multiplex.Stream) multiplex.Handler, func() bool) {
			node := newFakeNode()
			for index := range keyCount {
				node.Put(makeKey(index), makeValue(index))
			}
			return func(stream multiplex.Stream) multiplex.Handler {
				return newTestServer(node, keyspace.MaxValueBytes).Adopt(t.Context(), wrap(stream), writeGrant, int(Version2))
			}, func() bool { return false }
		},
		CheckOutput: func(t *testing.T, output io.Reader) { checkResults(t, output, expected) },
	}
}

// checkResults reads one result for each index of expected from 1, which is its ID.
func checkResults(t *testing.T, output io.Reader, expected []frontend.Result) {
	reader, isAnswered := NewFrameReader(output, clientBufferBytes, wire.MaxFrameBytes), map[uint64]bool{0: true}
	for len(isAnswered) < len(expected) {
		frame, err := reader.ReadFrame()
		requireNoError(t, err)
		if frame.Type != TypeResults {
			continue
		}
		var result frontend.Result
		decoder := NewResultsDecoder(frame.Body)
		for id, isDecoded := decoder.DecodeResult(&result); isDecoded; id, isDecoded = decoder.DecodeResult(&result) {
			if isAnswered[id] || id >= uint64(len(expected)) {
				t.Fatalf("result has ID %d, expected that of a pending request", id)
			}
			if result.Status != expected[id].Status || !bytes.Equal(result.Value, expected[id].Value) {
				t.Fatalf("result %d has status %d and value %.22q, expected %d and %.22q", id, result.Status, result.Value, expected[id].Status, expected[id].Value)
			}
			isAnswered[id] = true
		}
	}
}

func TestRepliesDoNotDependOnInputSplits(t *testing.T) {
	testsize.SkipIfShort(t)
	newSplitTest(t, func(stream multiplex.Stream) multiplex.Stream { return stream }).Run(t, 8)
}

func TestInputIsNotOverwrittenWhenOutputDrainsDuringATurn(t *testing.T) {
	newSplitTest(t, func(stream multiplex.Stream) multiplex.Stream { return &drainingStream{Stream: stream} }).Run(t, 2)
}
