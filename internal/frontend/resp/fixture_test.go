package resp

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
)

const (
	defaultLimitBytes  = 16 << 20
	smallestLimitBytes = 4 << 20
	testTimeout        = time.Minute
)

func TestMain(m *testing.M) { os.Exit(frontendtest.RunWithEachSocketKind(m)) }

// fixture is a server over a fake node. Its cleanup fails the test if memory stays reserved.
type fixture struct {
	t           testing.TB
	node        *frontendtest.Node
	server      *Server
	bufferLimit *frontend.BufferLimit
	address     string
	// idleBytes is what the server reserves without any connection.
	idleBytes int64
	cancel    context.CancelFunc
}

func startFixture(t testing.TB, bufferLimitBytes int64, adjustments ...func(*Options)) *fixture {
	t.Helper()
	return startListeningFixture(t, bufferLimitBytes, func(listener net.Listener) net.Listener {
		return frontendtest.WrappingListener{Listener: listener, Wrap: frontendtest.WrapSocket}
	}, adjustments...)
}

func startListeningFixture(t testing.TB, bufferLimitBytes int64, wrap func(net.Listener) net.Listener, adjustments ...func(*Options)) *fixture {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, address: listener.Addr().String(), bufferLimit: frontend.NewBufferLimit(bufferLimitBytes)}
	f.node = frontendtest.NewNode(wire.Member{Name: "node-" + f.address, Region: "r0", RESPAddr: f.address})
	options := Options{Node: f.node, BufferLimit: f.bufferLimit, Logger: slog.New(slog.DiscardHandler), StallTimeout: testTimeout, DrainTimeout: testTimeout}
	for _, adjust := range adjustments {
		adjust(&options)
	}
	f.server = NewServer(options)
	f.idleBytes = f.bufferLimit.GetUsedBytes()
	ctx, cancel := context.WithCancel(t.Context())
	f.cancel = cancel
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := f.server.Serve(ctx, wrap(listener)); err != nil {
			t.Errorf("Serve error = %v, expected nil", err)
		}
	})
	t.Cleanup(func() {
		serving.Wait()
		if clientBytes := f.getClientBytes(); clientBytes != 0 {
			t.Errorf("reserved bytes after shutdown = %d, expected 0", clientBytes)
		}
	})
	return f
}

// disableShedding is for tests with more than two busy connections, which are a queue on a slow machine.
func disableShedding(options *Options) { options.Shedder = frontendtest.NewIdleShedder() }

// abortAtShutdown ends the wait for the node at once, and leaves a slow machine the time to send the refusals.
func abortAtShutdown(options *Options) {
	options.DrainTimeout, options.disconnectDelay = time.Millisecond, testTimeout
}

func (f *fixture) getClientBytes() int64 { return f.bufferLimit.GetUsedBytes() - f.idleBytes }

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

type testClient struct {
	t      testing.TB
	socket *net.TCPConn
	// conn is socket with a timeout for each read and write.
	conn   net.Conn
	reader *bufio.Reader
}

func (f *fixture) connect() *testClient {
	f.t.Helper()
	socket, err := net.Dial("tcp", f.address)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = socket.Close() })
	conn := frontendtest.StallLimitedConn{Conn: socket, Timeout: testTimeout}
	return &testClient{t: f.t, socket: socket.(*net.TCPConn), conn: conn, reader: bufio.NewReaderSize(conn, 256)}
}

func encodeCommand(words ...string) string {
	return string(appendBulks(appendArrayHeader(nil, len(words)), words...))
}

func (c *testClient) sendRaw(data string) {
	c.t.Helper()
	if _, err := io.WriteString(c.conn, data); err != nil {
		c.t.Fatalf("write: %v", err)
	}
}

// send writes space-separated commands as one pipeline.
func (c *testClient) send(commandLines ...string) {
	c.t.Helper()
	var pipeline strings.Builder
	for _, line := range commandLines {
		pipeline.WriteString(encodeCommand(strings.Split(line, " ")...))
	}
	c.sendRaw(pipeline.String())
}

func (c *testClient) readLine() string {
	c.t.Helper()
	line, err := c.reader.ReadString('\n')
	if err != nil || !strings.HasSuffix(line, "\r\n") {
		c.t.Fatalf("reply line = %q, error = %v, expected a line that ends in CRLF", line, err)
	}
	return strings.TrimSuffix(line, "\r\n")
}

// readReply returns one reply as text: bulk strings bare, arrays in brackets, maps in braces, other types with their marker.
func (c *testClient) readReply() string {
	c.t.Helper()
	line := c.readLine()
	length, _ := strconv.Atoi(line[1:])
	switch {
	case line == "$-1":
		return "nil"
	case line[0] == '$' || line[0] == '=':
		body := make([]byte, length+2)
		if _, err := io.ReadFull(c.reader, body); err != nil || string(body[length:]) != "\r\n" {
			c.t.Fatalf("bulk string of %d bytes: error = %v, terminator = %q", length, err, body[length:])
		}
		return string(body[:length])
	case line[0] == '*' || line[0] == '%':
		format := "[%s]"
		if line[0] == '%' {
			format, length = "{%s}", 2*length
		}
		elements := make([]string, length)
		for index := range elements {
			elements[index] = c.readReply()
		}
		return fmt.Sprintf(format, strings.Join(elements, " "))
	}
	return line
}

// expect reads one reply per pattern. In a pattern, "..." matches any text.
func (c *testClient) expect(patterns ...string) {
	c.t.Helper()
	for index, pattern := range patterns {
		if reply := c.readReply(); !matchPattern(reply, pattern) {
			c.t.Fatalf("reply %d = %.300q, expected %.300q", index, reply, pattern)
		}
	}
}

func matchPattern(text, pattern string) bool {
	literal, restOfPattern, hasWildcard := strings.Cut(pattern, "...")
	text, hasPrefix := strings.CutPrefix(text, literal)
	if !hasPrefix || !hasWildcard {
		return hasPrefix && text == ""
	}
	for index := range len(text) + 1 {
		if matchPattern(text[index:], restOfPattern) {
			return true
		}
	}
	return false
}

func (c *testClient) expectEOF() {
	c.t.Helper()
	if rest, err := io.ReadAll(c.reader); err != nil || len(rest) > 0 {
		c.t.Fatalf("remaining output = %.100q, error = %v, expected EOF", rest, err)
	}
	_ = c.socket.Close()
}

func makeKeys(count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = "key" + strconv.Itoa(index)
	}
	return keys
}
