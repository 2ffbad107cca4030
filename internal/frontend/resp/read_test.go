package resp

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/network/multiplex"
)

// constantReader answers every key at no cost, so that only the protocol is measured.
type constantReader struct{ result frontend.Result }

func (r *constantReader) ReadLocal(_ clock.Instant, keys [][]byte, results []frontend.Result) int {
	for index := range keys {
		results[index] = r.result
		results[index].KeyHash = uint32(index)
	}
	return len(keys)
}

// memoryStream returns input in reads of at most readBytes, then EOF, or repeats it if isRepeating.
type memoryStream struct {
	multiplex.Stream
	input                 []byte
	offset, readBytes     int
	queueDelay            time.Duration
	isRepeating, isClosed bool
	output                bytes.Buffer
	writeCount, wakeCount int
}

func (s *memoryStream) Read(destination []byte) (int, error) {
	if s.offset == len(s.input) {
		if !s.isRepeating {
			return 0, io.EOF
		}
		s.offset = 0
	}
	size := copy(destination[:min(len(destination), s.readBytes)], s.input[s.offset:])
	s.offset += size
	return size, nil
}

func (s *memoryStream) Write(data []byte) error {
	s.writeCount++
	if s.isRepeating {
		s.output.Reset()
	}
	s.output.Write(data)
	return nil
}

func (s *memoryStream) HasInput() bool               { return s.offset < len(s.input) }
func (s *memoryStream) Wake()                        { s.wakeCount++ }
func (s *memoryStream) Close()                       { s.isClosed = true }
func (s *memoryStream) GetQueueDelay() time.Duration { return s.queueDelay }
func (*memoryStream) GetUnsentBytes() int            { return 0 }
func (*memoryStream) WakeAfter(time.Duration)        {}
func (*memoryStream) Yield()                         {}
func (*memoryStream) CloseWrite() error              { return nil }

func (*memoryStream) GetConn() net.Conn {
	conn, _ := net.Pipe()
	return conn
}

func newRepeatingConnection(pipeline string) (multiplex.Handler, *memoryStream) {
	reader := &constantReader{result: makeResult(123456, strings.Repeat("v", 32))}
	return connectRepeating(readerNode{frontendtest.NewNode(wire.Member{}), reader}, pipeline)
}

func connectRepeating(node frontend.Node, pipeline string) (multiplex.Handler, *memoryStream) {
	stream := &memoryStream{input: []byte(pipeline), readBytes: len(pipeline), isRepeating: true}
	return NewServer(Options{Node: node, BufferLimit: frontend.NewBufferLimit(defaultLimitBytes)}).NewHandler(stream), stream
}

// closeObserver calls onClose before the connection releases all its memory.
type closeObserver struct {
	*memoryStream
	onClose func()
}

func (s closeObserver) Close() {
	s.onClose()
	s.memoryStream.Close()
}

// serveToEnd runs a connection over stream, and fails if its replies hold memory at the end.
func serveToEnd(t *testing.T, options Options, stream *memoryStream) {
	var c soleConnection
	c = NewServer(options).NewHandler(closeObserver{stream, func() {
		if c.transaction != nil {
			c.releaseQueuedReplies()
		}
		c.input.reserved.recycle()
		if readBytes, writeBytes := c.memory.reads.GetUsedBytes(), c.memory.writes.GetUsedBytes(); readBytes != 0 || writeBytes != 0 {
			t.Errorf("reserved bytes after the last reply = %d for reads and %d for writes, expected 0", readBytes, writeBytes)
		}
	}}).(soleConnection)
	for !stream.isClosed {
		c.ServeStream()
	}
}

func makePipeline(name string, commandCount, keyCount int) string {
	var pipeline strings.Builder
	for commandIndex := range commandCount {
		words := []string{name}
		for keyIndex := range keyCount {
			words = append(words, fmt.Sprintf("price:{%d}", 100_000+commandIndex*keyCount+keyIndex))
		}
		pipeline.WriteString(encodeCommand(words...))
	}
	return pipeline.String()
}

func TestHitPathDoesNotAllocate(t *testing.T) {
	c, socket := newRepeatingConnection(makePipeline("GET", 32, 1) + makePipeline("mget", 2, 24) + makePipeline("LS.MGET", 1, 24) +
		makePipeline("EXISTS", 1, 3) + encodeCommand("LS.GET", "k", "MINVERSION", "7") + "STRLEN k\r\nPING\r\n")
	const runCount = 1000
	socket.writeCount = 0
	if allocationCount := testing.AllocsPerRun(runCount, func() { c.ServeStream() }); allocationCount != 0 {
		t.Errorf("allocationCount = %v, expected 0", allocationCount)
	}
	if socket.writeCount != runCount+1 || !bytes.HasSuffix(socket.output.Bytes(), []byte(":32\r\n+PONG\r\n")) {
		t.Errorf("writeCount = %d, expected %d writes that each end with the last reply", socket.writeCount, runCount+1)
	}
}

func TestPipelineOfLargeValuesSharesWrites(t *testing.T) {
	const commandCount = 32
	value := strings.Repeat("v", 64<<10)
	node := frontendtest.NewNode(wire.Member{})
	node.Put("k", value)
	socket := &memoryStream{input: []byte(strings.Repeat("GET k\r\n", commandCount)), readBytes: inlineBufferBytes}
	serveToEnd(t, Options{Node: node, BufferLimit: frontend.NewBufferLimit(defaultLimitBytes)}, socket)
	if expected := bytes.Repeat(appendBulk(nil, value), commandCount); !bytes.Equal(socket.output.Bytes(), expected) {
		t.Errorf("output has %d bytes, expected %d replies in %d bytes", socket.output.Len(), commandCount, len(expected))
	}
	if socket.writeCount > commandCount {
		t.Errorf("writeCount = %d, expected at most one per reply, %d", socket.writeCount, commandCount)
	}
}

// BenchmarkHitPath measures parsing, ordering and encoding, without the kernel and the store.
func BenchmarkHitPath(b *testing.B) {
	for _, load := range []struct {
		name                   string
		commandCount, keyCount int
	}{{"GET", 1, 1}, {"GET", 32, 1}, {"MGET", 1, 24}, {"LS.MGET", 1, 24}} {
		b.Run(fmt.Sprintf("%s/depth=%d/keys=%d", load.name, load.commandCount, load.keyCount), func(b *testing.B) {
			c, _ := newRepeatingConnection(makePipeline(load.name, load.commandCount, load.keyCount))
			b.ReportAllocs()
			for b.Loop() {
				c.ServeStream()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*load.commandCount*load.keyCount), "ns/key")
		})
	}
}
