package loadgen

import (
	"errors"
	"io"
	"slices"
)

// blockingReadBytes is the least by which a blockingReader's buffer grows.
const blockingReadBytes = 4 << 10

// blockingReader is a replyReader that waits for its input.
type blockingReader struct {
	replyReader
	source io.Reader
}

// readWhole calls parse, again with more input while that returns ErrIncompleteReply.
func (b *blockingReader) readWhole(parse func(*replyReader) error) error {
	for {
		input := b.input
		if err := parse(&b.replyReader); !errors.Is(err, ErrIncompleteReply) {
			return err
		}
		if len(input) == cap(input) {
			input = slices.Grow(input, blockingReadBytes)
		}
		size, err := b.source.Read(input[len(input):cap(input)])
		if b.input = input[:len(input)+size]; size == 0 && err != nil {
			return err
		}
	}
}
