package loadgen

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

// plantedConnection is a respConnection whose replies the test supplies.
type plantedConnection struct {
	*respConnection
	input    mockStream
	inFlight atomic.Int64
}

// idleStream adds to a mockStream what sending and checkDeadline call.
type idleStream struct{ *mockStream }

func (idleStream) Wake()                   {}
func (idleStream) WakeAfter(time.Duration) {}
func (idleStream) Write([]byte) error      { return nil }
func (s idleStream) HasInput() bool        { return s.input != "" }

func newPlantedConnection(t *testing.T) *plantedConnection {
	options := testOptions
	options.Timeout = 5 * time.Second
	r := startGenerator(t, options, &fakeFleet{}).regions[0]
	c := &plantedConnection{input: mockStream{stepBytes: 3}}
	c.respConnection = &respConnection{
		respClient: &respClient{region: r, loop: &respLoop{buffer: make([]byte, loopBufferBytes)}}, node: 1, id: 1, stream: idleStream{&c.input},
	}
	return c
}

func (c *plantedConnection) startCall(next *call) {
	c.prepareValue(next)
	c.send(next)
	c.writeCommands()
}

var plantedKey = history.NewKey(0, 7)

// sendCommand returns the value of a set.
func (c *plantedConnection) sendCommand(kind history.Kind) []byte {
	next := newCall(c)
	next.operations = append(next.operations, c.newOperation(history.ClassRESP, kind, plantedKey, c.history.Now()))
	c.offerCall(next, &c.inFlight)
	return next.value
}

func (c *plantedConnection) receiveReply(reply string) (err error) {
	for c.input.input = reply; err == nil && c.input.input != ""; {
		err = c.readInput()
	}
	return err
}

func formatAnswer(value []byte, version int, state string) string {
	return fmt.Sprintf("*4\r\n$%d\r\n%s\r\n:%d\r\n$5\r\n%s\r\n$5\r\nlocal\r\n", len(value), value, version, state)
}

func TestCheckerFindsEachPlantedRESPReply(t *testing.T) {
	base, _ := testOptions.Dataset.AppendValue(nil, plantedKey.Append(nil))
	other, _ := testOptions.Dataset.AppendValue(nil, history.NewKey(0, 8).Append(nil))
	// Each case follows a write of version 2. replies gets its value, and answers reads that were sent together after delay.
	for name, test := range map[string]struct {
		kind     history.Kind
		delay    time.Duration
		replies  func(written []byte) []string
		expected []checker.Promise
	}{
		"right answer": {history.KindGet, 0, func(written []byte) []string { return []string{formatAnswer(written, 2, "fresh")} }, nil},
		"value of another key": {history.KindGet, 0, func([]byte) []string { return []string{formatAnswer(other, 2, "fresh")} },
			[]checker.Promise{checker.Durability}},
		"absent value": {history.KindGet, 0, func([]byte) []string { return []string{"*4\r\n$-1\r\n:2\r\n$5\r\nfresh\r\n$5\r\nlocal\r\n"} },
			[]checker.Promise{checker.Durability}},
		"replaced value": {history.KindGet, checker.StalenessBound, func([]byte) []string { return []string{formatAnswer(base, 1, "fresh")} },
			[]checker.Promise{checker.BoundedStaleness, checker.MonotonicPerNode}},
		"marked-stale price": {history.KindGet, 0, func(written []byte) []string { return []string{formatAnswer(written, 2, "stale")} },
			[]checker.Promise{checker.BoundedStaleness}},
		"old strict read": {history.KindStrictGet, 0, func([]byte) []string { return []string{formatAnswer(base, 1, "fresh")} },
			[]checker.Promise{checker.MonotonicPerNode, checker.Strict}},
		"lower version in a later reply": {history.KindGet, 0, func(written []byte) []string {
			return []string{formatAnswer(written, 2, "fresh"), formatAnswer(base, 1, "fresh")}
		}, []checker.Promise{checker.MonotonicPerNode}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newPlantedConnection(t)
				replies := test.replies(c.sendCommand(history.KindSet))
				err := c.receiveReply(":2\r\n")
				time.Sleep(test.delay + time.Millisecond)
				for range replies {
					c.sendCommand(test.kind)
				}
				if err = errors.Join(err, c.receiveReply(strings.Join(replies, ""))); err != nil {
					t.Fatal(err)
				}
				var violated []checker.Promise
				for _, verdict := range checkHistory(c.Generator).Verdicts {
					if !verdict.Holds() {
						violated = append(violated, verdict.Promise)
					}
				}
				if !slices.Equal(violated, test.expected) {
					t.Errorf("violated promises = %v, expected %v", violated, test.expected)
				}
			})
		})
	}
}

func TestRESPReplyIsTimedAtItsLastByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newPlantedConnection(t)
		base, _ := testOptions.Dataset.AppendValue(nil, plantedKey.Append(nil))
		reply := formatAnswer(base, 1, "fresh")
		c.sendCommand(history.KindGet)
		err := c.receiveReply(reply[:len(reply)-1])
		time.Sleep(c.options.Timeout - time.Nanosecond)
		err = errors.Join(err, c.checkDeadline())
		time.Sleep(time.Nanosecond)
		overdueError := c.checkDeadline()
		if err = errors.Join(err, c.receiveReply("\n")); err != nil || !errors.Is(overdueError, errConnectionFailed) {
			t.Errorf("errors = %v and, at the timeout, %v, expected none and %v", err, overdueError, errConnectionFailed)
		}
		if counts := getCounts(c.Generator, history.ClassRESP); counts[history.Late] != 1 {
			t.Errorf("counts = %v, expected one late read", counts)
		}
	})
}

func TestMalformedRESPReplyEndsItsConnection(t *testing.T) {
	answer := formatAnswer([]byte("value"), 2, "fresh")
	for _, replacement := range [][2]string{
		{"*4", "*3"}, {"*4\r\n", "*4\n"}, {"*4", "-MOVED 1 a:1"}, {"*4", "-RETRYAFTER soon busy"}, {"*4", "+" + strings.Repeat("x", maxLineBytes)},
		{"$5\r\nvalue", "$4\r\nvalue"}, {"$5\r\nvalue", "$1048577"}, {"$5\r\nvalue", ":5"}, {":2", ":-2"}, {":2", "$1\r\n2"}, {"fresh", "frosh"}, {"local", "lokal"},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newPlantedConnection(t)
			c.sendCommand(history.KindGet)
			reply := strings.Replace(answer, replacement[0], replacement[1], 1)
			if err := c.receiveReply(reply); !errors.Is(err, errMalformedReply) {
				t.Errorf("reply %.80q gives %v, expected %v", reply, err, errMalformedReply)
			}
			c.pending[0].finish(c.respConnection)
		})
	}
}
