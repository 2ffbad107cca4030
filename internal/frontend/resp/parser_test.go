package resp

import (
	"bufio"
	"bytes"
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
)

func addSeeds(f *testing.F) {
	for _, script := range commandScripts {
		var pipeline string
		for index := 0; index < len(script); index += 2 {
			pipeline += encodeCommand(strings.Split(script[index], " ")...)
		}
		f.Add([]byte(pipeline))
	}
	for _, input := range []string{"SET 'a b' \"\\x41\"\r\nGET a\n", "*5000\r\n$1\r\na\r\n", "*2\r\n$3\r\nGET\r\n$2000\r\nab", "*1\r\n$1\r\nab\r\n", "*0\r\n*\r"} {
		f.Add([]byte(input))
	}
}

// FuzzParser checks that a command round-trips, and that each of its proper prefixes is incomplete.
func FuzzParser(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		if len(input) == 0 {
			return
		}
		var parsed, other frame
		arguments, err := parsed.parse(input, nil)
		if err != nil || !parsed.isComplete || parsed.name == nil || len(arguments) != parsed.argumentCount {
			return
		}
		for size := 1; size < min(parsed.size, 300); size++ {
			if _, err := other.parse(input[:size], nil); err != nil || other.isComplete || other.requiredBytes > parsed.size {
				t.Fatalf("prefix of %d bytes: frame = %+v, error = %v, expected an incomplete frame", size, other, err)
			}
		}
		words := []string{string(parsed.name)}
		for _, argument := range arguments {
			words = append(words, string(argument))
		}
		encoded := encodeCommand(words...)
		decoded, err := other.parse([]byte(encoded), nil)
		if err != nil || other.size != len(encoded) || !bytes.Equal(other.name, parsed.name) || !slices.EqualFunc(decoded, arguments, bytes.Equal) {
			t.Fatalf("round trip of %q = %q %q, error = %v", words, other.name, decoded, err)
		}
	})
}

// FuzzConnection checks that any input yields well-formed replies, whose count does
// not depend on fragmentation, and that a finished connection holds no reply memory.
func FuzzConnection(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		var replyCounts [2]int
		for index, readBytes := range []int{3, len(input)} {
			node := frontendtest.NewNode(wire.Member{})
			node.Put("hit", "h")
			node.SetInterceptor(interceptByKey)
			socket := &memoryStream{input: input, readBytes: readBytes}
			serveToEnd(t, Options{Node: node, BufferLimit: frontend.NewBufferLimit(2 << 20)}, socket)
			client := &testClient{t: t, reader: bufio.NewReader(&socket.output)}
			for ; socket.output.Len()+client.reader.Buffered() > 0; replyCounts[index]++ {
				client.readReply()
			}
		}
		if replyCounts[0] != replyCounts[1] {
			t.Fatalf("reply counts = %v, expected equal counts", replyCounts)
		}
	})
}
