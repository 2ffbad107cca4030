package resp

import (
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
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

func TestLargeValuesDoNotMonopolizeWorkspace(t *testing.T) {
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
			f := startFixture(t, defaultBudgetBytes)
			client := f.connect()
			client.send("SET k " + largestValue)
			client.expect("+OK")
			for range cap(f.server.workspaces) {
				w := <-f.server.workspaces
				w.lookup.reader = notifyingReader{f.node.NewLocalReader(), func() {
					if w.lookup.copiedBytes >= maxCopiedBytes {
						t.Errorf("lookup after %d copied bytes, expected none from %d", w.lookup.copiedBytes, maxCopiedBytes)
					}
				}}
				f.server.workspaces <- w
			}
			client.send(test.commands...)
			for _, expected := range test.expected {
				if line := client.readLine(); line != expected {
					t.Fatalf("reply line = %q, expected %q", line, expected)
				}
			}
		})
	}
}
