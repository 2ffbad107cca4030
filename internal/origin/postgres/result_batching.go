package postgres

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// The server takes longer than resultBatchDelay for minBatchedResults writes, so the delay holds up no group.
	resultBatchDelay  = time.Millisecond
	minBatchedResults = 40
	resultBufferBytes = 256 << 10
)

// resultBatching lets results accumulate in a socket. The server sends each by itself, and would pay for waking the origin each time.
type resultBatching struct{ pendingCount atomic.Int32 }

// adjustConfig puts the delay below TLS, which returns one record per read.
func (b *resultBatching) adjustConfig(options *pgconn.Config) {
	dial := options.DialFunc
	options.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &bufferedConn{conn, bufio.NewReaderSize(&delayedReader{conn, b}, resultBufferBytes)}, nil
	}
}

type bufferedConn struct {
	net.Conn
	reader io.Reader
}

func (c *bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

type delayedReader struct {
	source io.Reader
	*resultBatching
}

func (r *delayedReader) Read(buffer []byte) (int, error) {
	if r.pendingCount.Load() >= minBatchedResults {
		time.Sleep(resultBatchDelay)
	}
	return r.source.Read(buffer)
}
