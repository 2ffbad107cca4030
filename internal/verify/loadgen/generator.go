// Package loadgen offers open-loop load to a fleet, and records each request
// and reply in a history. An operation's send time never depends on a reply, and
// every offered operation is recorded, whether or not it could be sent.
package loadgen

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/client"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen/schedule"
)

const (
	defaultZipfExponent = 0.99
	defaultMaxInFlight  = 1 << 16
	defaultTimeout      = 3 * time.Second
)

// Options configures a Generator. A zero field selects its default.
type Options struct {
	// Nodes lists every cache node and gateway, also those that start later. It is required.
	Nodes []history.Node
	// Dataset is the fleet's base data set. It is required.
	Dataset dataset.Dataset
	// DrawnItems is the number of items, from item 0, that pages and writes use. The default is all.
	DrawnItems uint64
	// TLS and Token secure the connections to the nodes, if they are set.
	TLS   *tls.Config
	Token string
	// Part is nil if this generator offers the whole load.
	Part *Part
	// Sample is nil if the history keeps every operation.
	Sample *Sample
	// TallyFilters select the operations of each history.Tally.
	TallyFilters []history.Filter
	// Clients holds each region's application processes. The default is one Go client.
	Clients ClientCounts
	// PlannedMix is the usual load. It only sets the number of goroutines that offer calls.
	PlannedMix Mix
	// RegionRoundTrip and FaultsPath are the arguments of netem.NewNetwork.
	RegionRoundTrip time.Duration
	FaultsPath      string
	// Seed determines the keys and the send times.
	Seed uint64
	// ZipfExponent is the skew of reads and writes. The default is 0.99.
	ZipfExponent float64
	// Timeout bounds each operation of a client or a Burst. The default is 3 s.
	Timeout time.Duration
	// MaxInFlight bounds the unfinished calls of one kind from one region. Further
	// calls are recorded as unsent. The default is 65,536.
	MaxInFlight int
	// ExplainsMisses enables TakeMisses, which costs CPU time for each miss.
	ExplainsMisses bool
	// Database, if set, takes most writes instead of the fleet.
	Database Database
	// Connect creates a region's client. The default is client.New.
	Connect func(context.Context, client.Options) (Client, error)
}

// Client is the part of *client.Client that a Generator uses.
type Client interface {
	MGet(ctx context.Context, keys []string, options ...client.ReadOption) ([]client.KeyResult, error)
	Set(ctx context.Context, key string, value []byte) (client.WriteResult, error)
	Delete(ctx context.Context, key string) (client.WriteResult, error)
	Close() error
}

// Generator runs one set of clients in each region. Its methods are safe for
// concurrent use.
type Generator struct {
	options Options
	history *history.History
	sampler *zipfSampler
	regions []*region
	mix     atomic.Pointer[activeMix]
	replies replyChecker
	misses  missLog
	workers schedule.Workers[*call]

	nodesByAddress map[string]history.NodeID
	// reportedNames maps the name of a node with a DNS name to the one that it first reported.
	reportedNames sync.Map

	lastWriteID, lastConnection, writeCount atomic.Uint64
	// lastAcknowledged is the write that STRICT and MINVERSION reads race with.
	lastAcknowledged atomic.Pointer[history.Operation]

	// loadContext ends at Stop. It ends scheduling, not calls in flight.
	loadContext context.Context
	stopLoad    context.CancelFunc
	// calls counts the schedulers and the calls that they started.
	calls sync.WaitGroup
	// epoch counts the unfinished calls that started since the last Flush.
	epoch atomic.Pointer[atomic.Int64]

	mutex    sync.Mutex
	sessions map[*Session]struct{}
	// protocolError is the first malformed reply.
	protocolError   error
	loops           []*respLoop
	respClientCount int
	runningLoops    sync.WaitGroup
}

// region is the clients of one region.
type region struct {
	*Generator
	id      history.RegionID
	name    string
	network *netem.Network
	clients []application
	// crawler is a further Go client, for all that is not the main load.
	crawler *nativeClient
	targets []*respTarget
	// loadFactorBits holds the float64 of SetLoadFactor.
	loadFactorBits atomic.Uint64
	// inFlightByStream is parallel to streamKinds.
	inFlightByStream []atomic.Int64
	retriesInFlight  atomic.Int64
	waitingRetries   retryQueue
}

// New connects to the fleet. It offers no load until SetMix.
func New(ctx context.Context, options Options) (*Generator, error) {
	if options.Connect == nil {
		options.Connect = func(ctx context.Context, options client.Options) (Client, error) { return client.New(ctx, options) }
	}
	options.ZipfExponent = cmp.Or(options.ZipfExponent, defaultZipfExponent)
	options.DrawnItems = cmp.Or(options.DrawnItems, options.Dataset.Items)
	options.Timeout = cmp.Or(options.Timeout, defaultTimeout)
	options.MaxInFlight = cmp.Or(options.MaxInFlight, defaultMaxInFlight)
	if err := options.validate(); err != nil {
		return nil, err
	}
	g := &Generator{
		options:        options,
		sampler:        newZipfSampler(options.DrawnItems, options.ZipfExponent, options.Seed),
		sessions:       make(map[*Session]struct{}),
		nodesByAddress: make(map[string]history.NodeID),
	}
	g.workers.Perform = func(c *call) { c.adapter.(blockingAdapter).performCall(c) }
	g.epoch.Store(new(atomic.Int64))
	g.createHistory()
	for _, node := range options.Nodes {
		g.nodesByAddress[node.Addr] = g.history.GetNodeID(node.Name)
	}
	g.loadContext, g.stopLoad = context.WithCancel(context.Background())
	if err := g.SetMix(Mix{}); err != nil {
		return nil, err
	}
	for id, name := range g.history.Regions() {
		if part := options.Part; part != nil && part.Regions[part.Index] != name {
			continue
		}
		r := &region{
			Generator: g, id: history.RegionID(id), name: name,
			network:          netem.NewNetwork(name, options.RegionRoundTrip, options.FaultsPath),
			inFlightByStream: make([]atomic.Int64, len(streamKinds)),
		}
		g.regions = append(g.regions, r)
		if err := r.connectClients(ctx); err != nil {
			return nil, errors.Join(fmt.Errorf("connect from region %s: %w", name, err), g.Close())
		}
	}
	g.SetLoadFactor(1)
	for _, r := range g.regions {
		r.startSchedulers()
	}
	return g, nil
}

func (o Options) validate() error {
	switch {
	case len(o.Nodes) == 0:
		return errors.New("node count is 0, expected at least 1")
	case o.Dataset.Items == 0:
		return errors.New("item count is 0, expected at least 1")
	case o.DrawnItems > o.Dataset.Items:
		return fmt.Errorf("drawn item count is %d, expected at most the item count of %d", o.DrawnItems, o.Dataset.Items)
	case !(o.ZipfExponent > 0 && o.ZipfExponent <= 4):
		return fmt.Errorf("zipf exponent is %v, expected above 0 and at most 4", o.ZipfExponent)
	case o.Timeout < 0:
		return fmt.Errorf("timeout is %v, expected a positive duration", o.Timeout)
	case o.MaxInFlight < 0:
		return fmt.Errorf("in-flight limit is %d, expected a positive number", o.MaxInFlight)
	case o.Part != nil:
		return errors.Join(o.Part.validate(o.Nodes), o.Dataset.Validate())
	}
	return o.Dataset.Validate()
}

// History returns the record of all operations that have finished.
func (g *Generator) History() *history.History { return g.history }

// SetMix changes the offered load from now on.
func (g *Generator) SetMix(mix Mix) error {
	if err := mix.Validate(); err != nil {
		return err
	}
	mix.LargeValueBytes = cmp.Or(mix.LargeValueBytes, defaultLargeValueBytes)
	hotKey, err := mix.parseHotKey()
	g.mix.Store(&activeMix{Mix: mix, hotKey: hotKey})
	return err
}

// SetLoadFactor multiplies the rates of the mix by factor in these regions, or in all if none is named.
func (g *Generator) SetLoadFactor(factor float64, regions ...string) {
	for _, r := range g.regions {
		if len(regions) == 0 || slices.Contains(regions, r.name) {
			r.loadFactorBits.Store(math.Float64bits(factor))
		}
	}
}

// GetItem returns the item with this popularity rank, from 1 to the item count.
func (g *Generator) GetItem(rank uint64) uint64 { return g.sampler.getItem(rank) }

// Stop ends the load for good, and waits until its operations are in the history.
// Burst, OpenSession and ReadBack still work.
func (g *Generator) Stop() {
	g.stopLoad()
	g.calls.Wait()
	for _, r := range g.regions {
		for _, target := range r.targets {
			_ = target.Close() // It cannot fail.
		}
	}
}

// Close stops the load and closes all connections, after which the history is
// complete. It returns an error if a node ever sent a malformed reply.
func (g *Generator) Close() error {
	g.Stop()
	for _, session := range g.getSessions() {
		session.Close()
	}
	var problems []error
	for _, r := range g.regions {
		problems = append(problems, r.closeClients())
	}
	g.stopLoops()
	g.workers.Close()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return errors.Join(append(problems, g.protocolError)...)
}

func (g *Generator) reportProtocolError(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.protocolError == nil {
		g.protocolError = err
	}
}

// findRegion returns the clients of the region with this name, or nil.
func (g *Generator) findRegion(name string) *region {
	for _, r := range g.regions {
		if r.name == name {
			return r
		}
	}
	return nil
}
