// Package scanclient receives a scan of the origin at a cache node. It runs in the node's turns.
//
// As in a transfer, a chunk is fenced from its request to its arrival (I3). A partition that has missed
// rows is copied from a node that has them all or, if there is none, waits for another pass.
package scanclient

import (
	"errors"
	"log/slog"
	"slices"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/originlink"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/status"
)

// Host is the node of a Client.
type Host interface {
	// ListPartitions returns the followed partitions in ascending order, and whether all can receive entries.
	ListPartitions() (_ []keyspace.Partition, isReady bool)
	// RegisterFences returns fences at the partition's floor, and that floor.
	RegisterFences(partition keyspace.Partition) (*fence.Set, keyspace.Offset)
	// InstallRows installs entries whose evidence fences admits, without evicting any entry that was read.
	InstallRows(partition keyspace.Partition, entries []byte, evidence wire.Evidence, fences *fence.Set) error
	// StartCopy starts a transfer of the partition, and reports false if one is already in progress.
	StartCopy(partition keyspace.Partition) bool
	// CountEvictions returns the number of entries that the node has evicted since its start.
	CountEvictions() uint64
	// HandleComplete reports that the partition has received every row.
	HandleComplete(partition keyspace.Partition)
}

// Snapshots writes the node's snapshots in rounds.
type Snapshots interface {
	RequestRound()
	IsWriting() bool
}

// Options connects a Client to its node.
type Options struct {
	Host           Host
	Snapshots      Snapshots
	Origins        []rpc.Address
	PartitionCount keyspace.PartitionCount
	// MaxBytes is divided among the chunks in flight.
	MaxBytes int
	Logger   *slog.Logger
}

// state is a partition's step in a scan.
type state uint8

const (
	// stateMissing waits for a stream.
	stateMissing state = iota
	// stateMissingEverywhere waits for a stream that gets all rows from the origin.
	stateMissingEverywhere
	stateReceiving
	// stateGapped has reached the end with a gap, and waits for its transfer to start.
	stateGapped
	stateCopying
	// From stateUnsaved on, the partition has received every row.
	stateUnsaved
	stateSaving
	stateSaved
)

var nodeStates = [...]status.NodeScanState{
	stateMissing: status.NodeScanWaiting, stateMissingEverywhere: status.NodeScanWaiting, stateReceiving: status.NodeScanReceiving,
	stateGapped: status.NodeScanCopying, stateCopying: status.NodeScanCopying,
	stateUnsaved: status.NodeScanSaving, stateSaving: status.NodeScanSaving, stateSaved: status.NodeScanComplete,
}

type partition struct {
	state state
	// stream is set in stateReceiving, and fences while that has a request in flight.
	stream *stream
	fences *fence.Set
}

// Client follows one scan at a time, for as long as an operator renews it.
type Client struct {
	Options
	env rpc.Env
	// progress is the result of the last renewal.
	progress  status.NodeScan
	expiresAt clock.Instant
	// earlierEvictionCount is the count before the scan.
	earlierEvictionCount uint64
	discardedFamilies    []string
	partitions           []partition
	streams              []*stream
	// link is nil without a lease. It is not the link of writes, whose acknowledgements would wait behind chunks.
	link          *originlink.Link
	lastRequestID uint64
}

// New returns a client without a scan.
func New(env rpc.Env, options Options) *Client {
	return &Client{Options: options, env: env, partitions: make([]partition, options.PartitionCount)}
}

// GetProgress returns the result of the last RenewScan.
func (c *Client) GetProgress() status.NodeScan { return c.progress }

// RenewScan starts, resumes or continues a scan for status.WarmLease, and moves each partition to its next step.
func (c *Client) RenewScan(request status.WarmRequest) (status.NodeScan, error) {
	if request.ScanID == 0 {
		return status.NodeScan{}, errors.New("scan_id is 0, expected the one that the origin has returned")
	}
	if request.ScanID != c.progress.ScanID {
		clear(c.partitions)
		c.streams, c.discardedFamilies = nil, nil
		c.earlierEvictionCount = c.Host.CountEvictions()
	}
	c.progress = status.NodeScan{ScanID: request.ScanID, Family: request.Family, State: status.NodeScanWaiting, DiscardedFamilies: slices.Clone(c.discardedFamilies)}
	c.progress.EvictionCount = c.Host.CountEvictions() - c.earlierEvictionCount
	c.expiresAt = c.env.Now().Add(status.WarmLease)
	if followed, isReady := c.Host.ListPartitions(); isReady {
		c.progress.State = nodeStates[c.advancePartitions(followed)]
	}
	for _, s := range c.streams {
		if !s.position.HasGap {
			c.progress.RowCount = max(c.progress.RowCount, s.position.RowCount)
		}
	}
	if c.link == nil {
		c.link = originlink.New(c.env, c.Origins, rpc.LinkCallbacks{OnMessage: c.handleMessage, OnDisconnect: c.abandonRequests})
		c.env.After(pollInterval, c.pollOrigin)
	}
	return c.progress, nil
}

// advancePartitions returns the least state of the followed partitions.
func (c *Client) advancePartitions(followed []keyspace.Partition) state {
	var byState [len(nodeStates)][]keyspace.Partition
	for _, id := range followed {
		p := &c.partitions[id]
		if p.state == stateGapped && c.Host.StartCopy(id) {
			p.state = stateCopying
		}
		byState[p.state] = append(byState[p.state], id)
	}
	c.startStreams(byState[stateMissing], false)
	c.startStreams(byState[stateMissingEverywhere], true)
	if !c.Snapshots.IsWriting() {
		c.setStates(byState[stateSaving], stateSaved)
	}
	if len(byState[stateUnsaved]) > 0 {
		// A restart would otherwise load the snapshot from before the scan, and take it for warm.
		c.Snapshots.RequestRound()
		c.setStates(byState[stateUnsaved], stateSaving)
	}
	least := stateSaved
	for _, id := range followed {
		least = min(least, c.partitions[id].state)
	}
	return least
}

func (c *Client) setStates(ids []keyspace.Partition, next state) {
	for _, id := range ids {
		c.partitions[id] = partition{state: next}
	}
}

func (c *Client) completePartition(id keyspace.Partition) {
	c.partitions[id] = partition{state: stateUnsaved}
	c.Host.HandleComplete(id)
}

// GetFences returns the fences of the partition's chunk in flight, or nil.
func (c *Client) GetFences(id keyspace.Partition) *fence.Set { return c.partitions[id].fences }

// HandleDiscard reports that the partition has lost the entries of family, or all entries if that is empty.
// A scan of all families continues, because a family that is discarded periodically would restart it for ever.
func (c *Client) HandleDiscard(id keyspace.Partition, family []byte) {
	p := &c.partitions[id]
	if p.stream != nil {
		c.endRequest(p.stream) // Its rows may precede the gap.
	}
	if name := string(family); name != "" && name != c.progress.Family {
		if c.progress.ScanID != 0 && c.progress.Family == "" && !slices.Contains(c.discardedFamilies, name) {
			c.discardedFamilies = append(c.discardedFamilies, name)
		}
		return
	}
	if p.stream != nil {
		c.removeFromStream(p.stream, id)
	}
	*p = partition{}
}

// GetRequiredScan returns the scan whose rows a donor of the partition must have, or 0.
func (c *Client) GetRequiredScan(id keyspace.Partition) wire.ScanID {
	if c.partitions[id].state != stateCopying {
		return 0
	}
	return c.progress.ScanID
}

// GetDonorStatus reports whether the partition has received every row of required, which may be 0, or is about to.
func (c *Client) GetDonorStatus(id keyspace.Partition, required wire.ScanID) wire.TransferStatus {
	switch p := &c.partitions[id]; {
	case required == 0:
		return wire.TransferOK
	case required != c.progress.ScanID:
		return wire.TransferCold
	case p.state >= stateUnsaved:
		return wire.TransferOK
	case p.state == stateReceiving && p.stream.position.PassID != 0 && !p.stream.position.HasGap:
		return wire.TransferBusy
	default:
		return wire.TransferCold
	}
}

// HandleTransferEnd reports the end of any transfer of the partition.
func (c *Client) HandleTransferEnd(id keyspace.Partition, hadDonor bool) {
	switch p := &c.partitions[id]; {
	case p.state != stateCopying:
	case hadDonor:
		c.completePartition(id)
	default:
		p.state = stateMissingEverywhere
	}
}
