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

// memorySocket returns input in reads of at most readBytes, then EOF, or repeats it if isRepeating.
type memorySocket struct {
	net.Conn
	input             []byte
	offset, readBytes int
	isRepeating       bool
	output            bytes.Buffer
	writeCount        int
}

func (s *memorySocket) Read(destination []byte) (int, error) {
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

func (s *memorySocket) Write(data []byte) (int, error) {
	if s.writeCount++; s.isRepeating {
		s.output.Reset()
	}
	return s.output.Write(data)
}

func (*memorySocket) SetReadDeadline(time.Time) error  { return nil }
func (*memorySocket) SetWriteDeadline(time.Time) error { return nil }
func (*memorySocket) LocalAddr() net.Addr              { return &net.TCPAddr{} }

func newRepeatingConnection(pipeline string) (*connection, *memorySocket) {
	reader := &constantReader{result: makeResult(123456, strings.Repeat("v", 32))}
	server := NewServer(Options{Node: readerNode{frontendtest.NewNode(wire.Member{}), reader}, Budget: frontend.NewBufferBudget(defaultBudgetBytes)})
	socket := &memorySocket{input: []byte(pipeline), readBytes: len(pipeline), isRepeating: true}
	c := newConnection(server, socket)
	for range 10 { // The input buffer grows to hold the pipeline.
		c.runTurn()
	}
	return c, socket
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
	if allocationCount := testing.AllocsPerRun(runCount, func() { c.runTurn() }); allocationCount != 0 {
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
	socket := &memorySocket{input: []byte(strings.Repeat("GET k\r\n", commandCount)), readBytes: inlineBufferBytes}
	c := newConnection(NewServer(Options{Node: node, Budget: frontend.NewBufferBudget(defaultBudgetBytes)}), socket)
	for c.runTurn() {
	}
	if expected := bytes.Repeat(appendBulk(nil, value), commandCount); !bytes.Equal(socket.output.Bytes(), expected) {
		t.Errorf("output has %d bytes, expected %d replies in %d bytes", socket.output.Len(), commandCount, len(expected))
	}
	if socket.writeCount > commandCount {
		t.Errorf("writeCount = %d, expected at most one per reply, %d", socket.writeCount, commandCount)
	}
	if usedBytes := c.account.GetUsedBytes(); usedBytes != 0 {
		t.Errorf("reserved bytes after the last reply = %d, expected 0", usedBytes)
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
				c.runTurn()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*load.commandCount*load.keyCount), "ns/key")
		})
	}
}
