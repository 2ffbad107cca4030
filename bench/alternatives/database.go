package alternatives

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/client"
	"example.com/lodestar/internal/origin/dataset"
)

const versionBytes = 8

var errUnreachable = errors.New("the database is unreachable")

// row is what Valkey stores for a key: a big-endian version, then the value.
// The base data set has no empty value, so an empty one stands for a deleted key.
type row string

func newRow(version uint64, value []byte) row {
	return row(append(binary.BigEndian.AppendUint64(nil, version), value...))
}

func (r row) getResult(nodeName string, source client.Source) client.KeyResult {
	return client.KeyResult{ReceivedAt: time.Now(), Result: client.Result{
		Version: binary.BigEndian.Uint64([]byte(r[:versionBytes])), Value: []byte(r[versionBytes:]), Exists: len(r) > versionBytes,
		Node: nodeName, Source: source,
	}}
}

// database is the origin of the Valkey designs. It lives in this process and
// never syncs, which favours them.
type database struct {
	dataset            dataset.Dataset
	latency, roundTrip time.Duration
	isCut              atomic.Bool
	readCount          atomic.Int64

	mutex       sync.Mutex // guards the fields below
	rows        map[string]row
	lastVersion uint64
}

// call runs request at the database, with the delays that a caller in region sees.
// An error means that request has not run.
func (d *database) call(region string, request func()) error {
	var delay time.Duration
	if region != originRegion {
		delay = d.roundTrip / 2
	}
	time.Sleep(delay)
	if region == faultRegion && d.isCut.Load() {
		return errUnreachable
	}
	request()
	time.Sleep(d.latency + delay)
	return nil
}

func (d *database) readRow(key string) row {
	d.readCount.Add(1)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if written, exists := d.rows[key]; exists {
		return written
	}
	return d.computeBaseRow([]byte(key))
}

func (d *database) computeBaseRow(key []byte) row {
	value, isBase := d.dataset.AppendValue(nil, key)
	if !isBase {
		return newRow(0, nil)
	}
	return newRow(uint64(dataset.BaseVersion), value)
}

func (d *database) writeRow(key string, value []byte) row {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastVersion = max(d.lastVersion, uint64(dataset.BaseVersion)) + 1
	d.rows[key] = newRow(d.lastVersion, value)
	return d.rows[key]
}

func (d *database) countReads(context.Context) (float64, error) {
	return float64(d.readCount.Load()), nil
}
