package resp

import (
	"bufio"
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
)

// notifyingReader calls onRead before each ReadLocal.
type notifyingReader struct {
	frontend.LocalReader
	onRead func()
}

func (r notifyingReader) ReadLocal(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) int {
	r.onRead()
	return r.LocalReader.ReadLocal(receivedAt, keys, results)
}

func TestLargeValuesDoNotMonopolizeLoop(t *testing.T) {
	const keyCount = 12
	lengths := slices.Repeat([]string{":1048576"}, keyCount)
	for name, test := range map[string]struct {
		commands, expected []string
	}{
		"one command": {[]string{"EXISTS" + strings.Repeat(" k", keyCount)}, []string{":12"}},
		"pipeline":    {slices.Repeat([]string{"STRLEN k"}, keyCount), lengths},
		"transaction": {
			slices.Concat([]string{"MULTI"}, slices.Repeat([]string{"STRLEN k"}, keyCount), []string{"EXEC"}),
			slices.Concat([]string{"+OK"}, slices.Repeat([]string{"+QUEUED"}, keyCount), []string{"*12"}, lengths),
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, stream := frontendtest.NewNode(wire.Member{}), &memoryStream{input: []byte(strings.Join(test.commands, "\n") + "\n"), readBytes: loopReadBytes}
			node.Put("k", largestValue)
			c := NewServer(Options{Node: node, BufferLimit: frontend.NewBufferLimit(defaultLimitBytes)}).NewHandler(stream).(soleConnection)
			for _, w := range []*workspace{c.loop.workspace, c.loop.groupWorkspace} {
				w.lookup.reader = notifyingReader{node.NewLocalReader(), func() {
					if w.lookup.copiedBytes >= maxCopiedBytes {
						t.Errorf("lookup after %d copied bytes, expected none from %d", w.lookup.copiedBytes, maxCopiedBytes)
					}
				}}
			}
			c.ServeStream()
			if lookupCount := node.GetCounts().ReadLocalCalls; lookupCount > keyCount/2 {
				t.Errorf("the first turn made %d lookups, expected at most %d", lookupCount, keyCount/2)
			}
			for !stream.isClosed {
				c.ServeStream()
			}
			client := &testClient{t: t, reader: bufio.NewReader(&stream.output)}
			for _, expected := range test.expected {
				if line := client.readLine(); line != expected {
					t.Fatalf("reply line = %q, expected %q", line, expected)
				}
			}
		})
	}
}
