package protocol

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// pacedConn returns readBytes bytes after each interval.
type pacedConn struct {
	net.Conn
	readBytes int
	interval  time.Duration
}

func (c pacedConn) Read([]byte) (int, error) {
	time.Sleep(c.interval)
	return c.readBytes, nil
}

func TestOnlyAFastStreamOfSmallSegmentsIsPaused(t *testing.T) {
	const readCount = 20_000
	for source, expected := range map[pacedConn]time.Duration{
		{readBytes: 128, interval: time.Microsecond}:  3 * coalescingPause,
		{readBytes: 128, interval: time.Millisecond}:  0,
		{readBytes: 8192, interval: time.Microsecond}: 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			conn, buffer, startedAt := coalescingConn{Conn: source}, make([]byte, 8192), time.Now()
			for range readCount {
				_, _ = conn.Read(buffer)
			}
			if paused := time.Since(startedAt) - readCount*source.interval; paused != expected {
				t.Errorf("reads of %+v paused for %v, expected %v", source, paused, expected)
			}
		})
	}
}
