package resp

import (
	"bufio"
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

// Each long argument consists of commands, which must not run whether it is accepted or discarded.
func TestRepliesDoNotDependOnInputSplits(t *testing.T) {
	testsize.SkipIfShort(t)
	commands := "GET other\n      EXISTS other\r\n" + encodeCommand("GET", "other") + "\r\nSET price 0\r\n"
	makeText := func(size int) string { return strings.Repeat(commands, size/len(commands)+1)[:size] }
	var input []byte
	var expected []string
	for _, test := range []struct{ input, expected string }{
		{encodeCommand("SET", "k", makeText(keyspace.MaxValueBytes+1)), "-ERR value size in bytes is 1048577, which exceeds the limit of 1048576"},
		{encodeCommand("SETEX", "k", "1", makeText(50_000)), "-ERR unknown command 'SETEX'..."},
		{encodeCommand("GET", "k", makeText(50_000)), "-ERR wrong number of arguments for 'get' command"},
		{encodeCommand("MGET", "k", makeText(2000), makeText(900)), "-ERR key size in bytes is 2000, which exceeds the limit of 1024"},
		{encodeCommand(makeText(2000), "k"), "-ERR unknown command with a name of 2000 bytes"},
		{encodeCommand(strings.Split("DEL"+strings.Repeat(",GET other\n", 5000), ",")...), "-ERR key count is 5000, which exceeds the limit of 4096"},
		{strings.Repeat(" ", 2*maxInlineBytes) + "GET other\n", "-ERR inline command size in bytes is 131082, ..."},
		{encodeCommand("SET", "k", makeText(50_000), "EX", "1"), "-ERR SET option 'EX' is not supported..."},
		{encodeCommand("SET", "k", makeText(300)), "+OK"},
		{encodeCommand("GET", "k"), makeText(300)},
		{encodeCommand("SET", "k", makeText(100_000)), "+OK"},
		{encodeCommand("MGET", "k", "absent"), "[" + makeText(100_000) + " nil]"},
		{encodeCommand("ECHO", makeText(20_000)), makeText(20_000)},
		{"ECHO 'GET other'\r\n", "GET other"},
	} {
		input, expected = append(input, test.input+encodeCommand("GET", "price")...), append(expected, test.expected, "2000")
	}
	frontendtest.SplitTest{
		Input: input,
		NewServer: func() (func(multiplex.Stream) multiplex.Handler, func() bool) {
			node := frontendtest.NewNode(wire.Member{})
			node.Put("price", "2000")
			node.Put("other", "1")
			shared := newLoop(NewServer(Options{Node: node, BufferLimit: frontend.NewBufferLimit(defaultLimitBytes)}))
			slot := shared.server.admitConnection(0)
			return func(stream multiplex.Stream) multiplex.Handler { return newConnection(shared, stream, slot) }, shared.finishRound
		},
		CheckOutput: func(t *testing.T, output io.Reader) {
			(&testClient{t: t, reader: bufio.NewReader(output)}).expect(expected...)
		},
	}.Run(t, 12)
}
