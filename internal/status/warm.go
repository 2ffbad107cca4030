package status

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/format/wire"
)

const (
	// WarmPath takes a WarmRequest. POST starts or renews a scan, at the origin or a cache node.
	// DELETE pauses it at the origin, and GET reports a node's last one.
	WarmPath = "/v1/warm"
	// WarmLease is how long a process continues a scan after the last POST.
	WarmLease = 5 * time.Second
	// MaxRowsPerSecond bounds WarmRequest.RowsPerSecond.
	MaxRowsPerSecond = 100_000_000
)

// WarmRequest describes a scan of the origin that warms the cache nodes.
type WarmRequest struct {
	// ScanID is required at a node. At the origin, 0 starts a new scan, and any other value resumes that one.
	ScanID wire.ScanID `json:"scan_id,string"`
	// Family is empty for all families.
	Family string `json:"family"`
	// RowsPerSecond is an upper limit, or 0 for none. Each row uses a permit of the budget in either case.
	RowsPerSecond int `json:"rows_per_second"`
}

// Check returns an error if a field is out of range.
func (r *WarmRequest) Check() error {
	if r.RowsPerSecond < 0 || r.RowsPerSecond > MaxRowsPerSecond {
		return fmt.Errorf("rows per second is %d, expected 0 to %d", r.RowsPerSecond, MaxRowsPerSecond)
	}
	return nil
}

// OriginScan is the origin's reply at WarmPath.
type OriginScan struct {
	ScanID wire.ScanID `json:"scan_id,string"`
	// RowCount returns to 0 with each restart, which happens if no owner of a partition has all rows.
	RowCount     uint64 `json:"row_count"`
	RestartCount int    `json:"restart_count"`
	// EstimatedRowCount is 0 if it is unknown.
	EstimatedRowCount uint64 `json:"estimated_row_count"`
	HasEnded          bool   `json:"has_ended"`
	// IsBudgetLimited means that the scan waits for permits.
	IsBudgetLimited bool `json:"is_budget_limited,omitempty"`
	// Failure is the error of the last read, which the origin repeats.
	Failure string `json:"failure,omitempty"`
}

// NodeScanState is a cache node's step in a scan.
type NodeScanState string

// The states. A node has that of its least advanced partition.
const (
	// NodeScanWaiting means that the node is not ready to receive rows.
	NodeScanWaiting NodeScanState = "waiting"
	// NodeScanReceiving means that rows arrive from the origin.
	NodeScanReceiving NodeScanState = "receiving"
	// NodeScanCopying means that the node has missed rows, and copies them from other nodes.
	NodeScanCopying NodeScanState = "copying"
	// NodeScanSaving means that the node has all rows, and writes its snapshot.
	NodeScanSaving NodeScanState = "saving"
	// NodeScanComplete means that nothing is left to do.
	NodeScanComplete NodeScanState = "complete"
)

// NodeScan is a cache node's reply at WarmPath. ScanID is 0 before its first scan.
type NodeScan struct {
	ScanID wire.ScanID   `json:"scan_id,string"`
	Family string        `json:"family"`
	State  NodeScanState `json:"state"`
	// RowCount is the furthest row from which the node lets the origin resume.
	RowCount uint64 `json:"row_count"`
	// EvictionCount includes the entries that found no room. It counts from the node's first request of the scan.
	EvictionCount uint64 `json:"eviction_count"`
	// DiscardedFamilies have lost their entries during a scan of all families, which continued. Each needs a scan of its own.
	DiscardedFamilies []string `json:"discarded_families,omitempty"`
}

// DescribeFamily names the families that WarmRequest.Family selects.
func DescribeFamily(family string) string {
	if family == "" {
		return "all families"
	}
	return fmt.Sprintf("family %q", family)
}
