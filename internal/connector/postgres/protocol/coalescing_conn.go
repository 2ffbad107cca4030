package protocol

import (
	"context"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// A pause needs so many bytes within one second, and then so many consecutive reads of under shortReadBytes.
	bulkBytes      = 512 << 10
	shortReadLimit = 8
	shortReadBytes = 4096
	// coalescingPause is long enough for rows to queue at the sender; 1 ms gains little.
	coalescingPause = 20 * time.Millisecond
)

// coalescingConn makes the walsender's kernel merge rows. Each is otherwise a TCP segment of its own, which
// is two thirds of the walsender's work, and leaves it slower than a bulk UPDATE. See journal/decisions/shop-trial.md.
type coalescingConn struct {
	net.Conn
	// byteCount counts from countedSince.
	byteCount, shortReadCount int
	countedSince              time.Time
}

// CoalesceSegments leaves a Unix socket alone, whose buffer is too small for a pause.
func CoalesceSegments(options *pgconn.Config) {
	dialAddress := options.DialFunc
	options.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialAddress(ctx, network, address)
		if err != nil || network != "tcp" {
			return conn, err
		}
		return &coalescingConn{Conn: conn}, nil
	}
}

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	if c.byteCount >= bulkBytes && c.shortReadCount >= shortReadLimit {
		if time.Since(c.countedSince) < time.Second {
			time.Sleep(coalescingPause)
		}
		c.byteCount = 0
		c.countedSince = time.Now()
	}
	count, err := c.Conn.Read(buffer)
	c.byteCount += count
	c.shortReadCount++
	if count >= min(shortReadBytes, len(buffer)) {
		c.shortReadCount = 0
	}
	return count, err
}
