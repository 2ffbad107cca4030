package forward

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen/schedule"
)

const replyTimeout = 10 * time.Second

// driver sends pages to one node in the Go client's protocol, whoever owns their
// keys. It reads the keys in turn, so none is hot.
type driver struct {
	conn       net.Conn
	frames     *native.ReplyReader
	data       dataset.Dataset
	selectsKey func(key []byte) bool
	// nextKey is an index for dataset.AppendKeyAt, before it wraps around.
	nextKey uint64
}

type runResult struct {
	// fetchedCount counts the fresh answers that came from another node.
	fetchedCount int
	elapsed, p99 time.Duration
}

func connectDriver(ctx context.Context, address string, data dataset.Dataset) (*driver, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	d := &driver{conn: conn, data: data, selectsKey: func([]byte) bool { return true }}
	if d.frames, _, err = native.Upgrade(ctx, conn, native.Credentials{}); err != nil {
		_ = conn.Close()
	}
	return d, err
}

func (d *driver) queryPlacement() (*placement.Map, error) {
	if _, err := d.conn.Write(native.AppendFrame(nil, native.TypeMapQuery, nil)); err != nil {
		return nil, err
	}
	placementMap := new(placement.Map)
	return placementMap, d.frames.ReadMessage(native.TypeMap, placementMap)
}

func (d *driver) appendKey(destination []byte, key uint64) []byte {
	return dataset.AppendKeyAt(destination, key%d.data.CountKeys())
}

// offerReads sends one socket write per page, open loop, and checks every value.
func (d *driver) offerReads(rate int, keysPerPage uint64, duration time.Duration) (result runResult, err error) {
	var pageTimes []time.Duration
	schedule.NewStream(float64(rate)/float64(keysPerPage), func(scheduled time.Duration) { pageTimes = append(pageTimes, scheduled) }).OfferDueCalls(duration)
	keys := make([]uint64, uint64(len(pageTimes))*keysPerPage)
	var key []byte
	for index := 0; index < len(keys); d.nextKey++ {
		if key = d.appendKey(key[:0], d.nextKey); d.selectsKey(key) {
			keys[index] = d.nextKey
			index++
		}
	}
	startedAt := time.Now()
	if err := d.conn.SetDeadline(startedAt.Add(duration + replyTimeout)); err != nil {
		return result, err
	}
	getScheduledTime := func(id uint64) time.Time { return startedAt.Add(pageTimes[id/keysPerPage]) }
	var sender errgroup.Group
	sender.Go(func() (err error) {
		var page []byte
		for request := (native.Request{}); err == nil && request.ID < uint64(len(keys)); {
			sleepUntil(getScheduledTime(request.ID))
			page = page[:0]
			for range keysPerPage {
				request.Key = d.appendKey(request.Key[:0], keys[request.ID])
				page = native.AppendRequest(page, &request)
				request.ID++
			}
			_, err = d.conn.Write(page)
		}
		return err
	})

	var latencies history.Histogram
	var reply native.Reply
	var value []byte
	for range keys {
		reply = native.Reply{}
		if err := d.frames.ReadReply(&reply); err != nil {
			return result, err
		}
		if reply.ID >= uint64(len(keys)) {
			return result, fmt.Errorf("%w: reply ID is %d, expected below %d", wire.ErrMalformed, reply.ID, len(keys))
		}
		if reply.Status == frontend.StatusRefused {
			latencies.Add(replyTimeout) // A quick refusal must not improve the quantile.
			continue
		}
		latencies.Add(time.Since(getScheduledTime(reply.ID)))
		key = d.appendKey(key[:0], keys[reply.ID])
		if value, _ = d.data.AppendValue(value[:0], key); reply.IsStale || !bytes.Equal(reply.Value, value) {
			return result, fmt.Errorf("reply for %s is %+v, expected its base value", key, reply)
		}
		if reply.Source == frontend.SourcePeer {
			result.fetchedCount++
		}
	}
	result.elapsed = time.Since(startedAt)
	result.p99 = latencies.GetQuantile(990)
	return result, sender.Wait()
}

// sleepUntil uses a system call, because time.Sleep would round up to a
// millisecond and so batch the pages.
func sleepUntil(deadline time.Time) {
	for delay := time.Until(deadline); delay > 0; delay = time.Until(deadline) {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(delay)))) // The loop repeats after a signal.
	}
}
