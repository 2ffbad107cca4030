// Package exchange moves the sampled operations of several load generators to
// the one that checks each key, and measures the offsets between their clocks.
//
// Each generator serves two read-only routes: GET /v1/clock, and, once its load has
// ended, GET /v1/operations?checker=INDEX, a gob stream of history.Operation slices.
package exchange

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/history"
)

const (
	formatVersion = 1
	// clockSampleCount round trips bound one offset.
	clockSampleCount = 16
	retryInterval    = 200 * time.Millisecond
)

// Options configures an Exchange.
type Options struct {
	// History is this generator's. Addrs holds the host:port of every generator, and Index selects this one.
	History *history.History
	Addrs   []string
	Index   int
	// RunID is equal on generators whose operations may be compared.
	RunID  string
	Client *http.Client
}

// Exchange is one generator's end. It is an http.Handler.
type Exchange struct {
	http.ServeMux
	options Options
	// offsets is indexed by generator. It is nil before MeasureClocks.
	offsets  []offsetRange
	hasEnded chan struct{}
	// isFetched is closed, by checker, once that checker has been sent its operations.
	isFetched []chan struct{}
	fetchOnce []sync.Once
}

// offsetRange bounds what must be added to a peer's time to get local time.
type offsetRange struct{ min, max time.Duration }

type clockReply struct {
	Format int           `json:"format"`
	RunID  string        `json:"run_id"`
	Index  int           `json:"index"`
	Now    time.Duration `json:"now_ns"`
}

// New returns an exchange. The caller serves it at options.Addrs[options.Index].
func New(options Options) *Exchange {
	e := &Exchange{options: options, hasEnded: make(chan struct{}), fetchOnce: make([]sync.Once, len(options.Addrs))}
	for range options.Addrs {
		e.isFetched = append(e.isFetched, make(chan struct{}))
	}
	e.HandleFunc("GET /v1/clock", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(clockReply{formatVersion, options.RunID, options.Index, options.History.Now()})
	})
	e.HandleFunc("GET /v1/operations", e.serveOperations)
	return e
}

// MeasureClocks bounds the offset of each peer's clock, and waits for peers that do
// not listen yet or are in an earlier run. A reading is taken between its request and its
// reply, so the bounds hold on any network.
// Called before and after a load, it also covers the drift.
func (e *Exchange) MeasureClocks(ctx context.Context) error {
	measured := make([]offsetRange, len(e.options.Addrs))
	err := e.visitPeers(ctx, func(ctx context.Context, peer int) (err error) {
		measured[peer], err = e.measureOffset(ctx, peer)
		return err
	})
	for peer, earlier := range e.offsets {
		measured[peer] = offsetRange{min(measured[peer].min, earlier.min), max(measured[peer].max, earlier.max)}
	}
	e.offsets = measured
	return err
}

// GetClockError returns the greatest uncertainty of a peer's time, each way, and
// the greatest possible difference between the instants from which two histories count.
func (e *Exchange) GetClockError() (uncertainty, startSkew time.Duration) {
	for _, offset := range e.offsets {
		uncertainty, startSkew = max(uncertainty, (offset.max-offset.min)/2), max(startSkew, offset.max, -offset.min)
	}
	return uncertainty, startSkew
}

func (e *Exchange) measureOffset(ctx context.Context, peer int) (offsetRange, error) {
	var lows, highs []time.Duration
	var cause error
	for len(lows) < clockSampleCount {
		sentAt := e.options.History.Now()
		now, err := e.readClock(ctx, peer)
		if err == nil {
			lows, highs = append(lows, sentAt-now), append(highs, e.options.History.Now()-now)
			continue
		}
		if ctx.Err() == nil || cause == nil {
			cause = err
		}
		select {
		case <-ctx.Done():
			return offsetRange{}, cause
		case <-time.After(retryInterval):
		}
	}
	low, high := slices.Max(lows), slices.Min(highs)
	return offsetRange{min(low, high), max(low, high)}, nil // Drift can cross them.
}

func (e *Exchange) readClock(ctx context.Context, peer int) (time.Duration, error) {
	var reply clockReply
	err := e.fetchPath(ctx, peer, "/v1/clock", func(body io.Reader) error { return json.NewDecoder(body).Decode(&reply) })
	if expected := (clockReply{formatVersion, e.options.RunID, peer, reply.Now}); err == nil && reply != expected {
		err = fmt.Errorf("it replied %+v, expected %+v: every generator needs the same arguments", reply, expected)
	}
	return reply.Now, err
}

// GatherOperations returns every generator's operations on the keys that this one
// checks, in local time. Each is widened by the uncertainty of its clock, so two
// operations look ordered only if they were. Call it once, after the last operation
// and MeasureClocks. It returns when the peers have fetched theirs too.
func (e *Exchange) GatherOperations(ctx context.Context, gathered *history.History) error {
	close(e.hasEnded)
	for _, chunk := range e.options.History.GetChunks() {
		gathered.Append(e.selectOperations(chunk, e.options.Index)...)
	}
	return e.visitPeers(ctx, func(ctx context.Context, peer int) error {
		path := "/v1/operations?checker=" + strconv.Itoa(e.options.Index)
		if err := e.fetchPath(ctx, peer, path, func(body io.Reader) error { return readOperations(body, e.offsets[peer], gathered) }); err != nil {
			return err
		}
		select {
		case <-e.isFetched[peer]:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("it has not fetched its operations: %w", ctx.Err())
		}
	})
}

// readOperations requires the empty slice that ends a complete stream.
func readOperations(body io.Reader, offset offsetRange, gathered *history.History) error {
	for decoder := gob.NewDecoder(body); ; {
		var operations []history.Operation
		if err := decoder.Decode(&operations); err != nil || len(operations) == 0 {
			return err
		}
		for index := range operations {
			o := &operations[index]
			if !gathered.IsWellFormed(o) {
				return fmt.Errorf("operation %#v has a field that is out of range", *o)
			}
			// The checker needs times from 0, and no operation ends before then.
			o.Scheduled, o.Sent, o.Received = max(o.Scheduled+offset.min, 0), max(o.Sent+offset.min, 0), max(o.Received+offset.max, 0)
		}
		gathered.Append(operations...)
	}
}

func (e *Exchange) serveOperations(writer http.ResponseWriter, request *http.Request) {
	text := request.URL.Query().Get("checker")
	checker, err := strconv.Atoi(text)
	if err != nil || checker < 0 || checker >= len(e.options.Addrs) {
		http.Error(writer, fmt.Sprintf("checker is %q, expected 0 to %d", text, len(e.options.Addrs)-1), http.StatusBadRequest)
		return
	}
	select {
	case <-e.hasEnded:
	case <-request.Context().Done():
		return
	}
	encoder := gob.NewEncoder(writer)
	for _, chunk := range e.options.History.GetChunks() {
		if operations := e.selectOperations(chunk, checker); len(operations) > 0 && encoder.Encode(operations) != nil {
			return
		}
	}
	if errors.Join(encoder.Encode([]history.Operation{}), http.NewResponseController(writer).Flush()) == nil {
		e.fetchOnce[checker].Do(func() { close(e.isFetched[checker]) })
	}
}

// selectOperations assigns consecutive keys to different checkers, so that no
// checker gets all families of the hottest item.
func (e *Exchange) selectOperations(chunk []history.Operation, checker int) (selected []history.Operation) {
	for index := range chunk {
		key := chunk[index].Key
		if (history.Key(key.Item()).Hash()>>32+uint64(key.FamilyIndex()))%uint64(len(e.options.Addrs)) == uint64(checker) {
			selected = append(selected, chunk[index])
		}
	}
	return selected
}

func (e *Exchange) visitPeers(ctx context.Context, visit func(ctx context.Context, peer int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for peer, addr := range e.options.Addrs {
		if peer == e.options.Index {
			continue
		}
		group.Go(func() error {
			if err := visit(ctx, peer); err != nil {
				return fmt.Errorf("generator %d at %s: %w", peer, addr, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (e *Exchange) fetchPath(ctx context.Context, peer int, path string, read func(io.Reader) error) error {
	client := status.Client{HTTP: e.options.Client}
	if err := client.Fetch(ctx, http.MethodGet, e.options.Addrs[peer], path, nil, read); err != nil {
		return fmt.Errorf("GET %s: %w", path, err)
	}
	return nil
}
