package loadgen

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/verify/history"
)

// mockStream gives its input in reads of stepBytes.
type mockStream struct {
	multiplex.Stream
	input     string
	stepBytes int
}

func (s *mockStream) Read(destination []byte) (int, error) {
	size := copy(destination, s.input[:min(s.stepBytes, len(s.input))])
	s.input = s.input[size:]
	return size, nil
}

// recordedCall is a call that is not added to the history.
type recordedCall struct{ *call }

func (recordedCall) finish(*respConnection) {}

func TestPageReplyIsParsedAndCheckedOnceAtAnySplit(t *testing.T) {
	for _, stepBytes := range []int{1, 2, 7, 100, 1 << 20} {
		options := testOptions
		options.Sample = new(Sample)
		g := startGenerator(t, options, &fakeFleet{})
		s := &scheduler{region: g.regions[0], clientRandom: rand.New(rand.NewPCG(1, 1))}
		page := s.drawPage(s.clientRandom, 0)
		elements := []string{fmt.Sprintf("*%d\r\n", keysPerPage), "-RETRYAFTER 7 busy\r\n"}
		for index, operation := range page.operations[1:] {
			value, _ := options.Dataset.AppendValue(nil, operation.Key.Append(nil))
			if index == 5 {
				value[len(value)-1]++
			}
			elements = append(elements, fmt.Sprintf("*4\r\n$%d\r\n%s\r\n:1\r\n$5\r\nfresh\r\n$4\r\npeer\r\n", len(value), value))
		}
		stream := &mockStream{input: strings.Join(elements, "") + "+OK\r\n", stepBytes: stepBytes}
		connection := &respConnection{
			respClient: &respClient{region: g.regions[0], loop: &respLoop{buffer: make([]byte, loopBufferBytes)}},
			stream:     stream, pending: []pendingExchange{{exchange: recordedCall{page}}},
		}
		var err error
		for err == nil && stream.input != "" {
			err = connection.readInput()
		}
		if !errors.Is(err, errMalformedReply) || !strings.Contains(err.Error(), "follows no command") {
			t.Errorf("reads of %d bytes end with %v, expected an error for the unsolicited reply", stepBytes, err)
		}
		if check := g.GetReplyCheck(); check.CheckedCount != int64(keysPerPage-1) || check.WrongCount != 1 {
			t.Errorf("reads of %d bytes give %+v, expected %d checked answers and 1 wrong", stepBytes, check, keysPerPage-1)
		}
		first, last := page.operations[0], page.operations[keysPerPage-1]
		if first.Outcome != history.OutcomeRefused || page.failure != (failure{7 * time.Millisecond, "busy"}) || last.Source != history.SourcePeer {
			t.Errorf("reads of %d bytes give %+v to %+v and %+v, expected a refusal for 7 ms and then answers", stepBytes, first, last, page.failure)
		}
	}
}
