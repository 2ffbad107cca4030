package resp

import (
	"io"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/testsize"
)

const (
	slowClientTimeout = 2 * time.Second
	// A slow client moves one part in each of slowStepCount steps, which together outlast the timeout.
	slowStepCount    = 30
	slowStepDuration = 100 * time.Millisecond
)

func TestSlowSenderIsNotClosed(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	client := startFixture(t, defaultLimitBytes, func(options *Options) { options.StallTimeout = slowClientTimeout }).connect()
	for part := range slices.Chunk([]byte(encodeCommand("SET", "k", largestValue[:slowStepCount*frontend.MinProgressBytes])), frontend.MinProgressBytes) {
		client.sendRaw(string(part))
		time.Sleep(slowStepDuration)
	}
	client.expect("+OK")
}

func TestSlowReaderIsNotClosed(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const readCount, partBytes = 20, 32 << 10
	f := startFixture(t, defaultLimitBytes, func(options *Options) { options.StallTimeout = slowClientTimeout })
	f.node.Put("k", largestValue)
	client := f.connect()
	client.send(append(slices.Repeat([]string{"GET k"}, readCount), "QUIT")...)
	for range slowStepCount {
		_, _ = io.CopyN(io.Discard, client.conn, partBytes) // The total shows a failure.
		time.Sleep(slowStepDuration)
	}
	restBytes, err := io.Copy(io.Discard, client.conn)
	if totalBytes := int(restBytes) + slowStepCount*partBytes; totalBytes < readCount*len(largestValue) {
		t.Errorf("received %d bytes with error %v, expected %d values of %d", totalBytes, err, readCount, len(largestValue))
	}
}
