// Package scanner reads all rows of an origin once, for the cache nodes of all regions. It runs in the origin's turns.
//
// A chunk holds only rows that are sequenced (I1) and unchanged through the origin's last commit, which is
// its as_of (I2). The scanner stores nothing: after a restart, the nodes' requests say where to resume.
package scanner

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/status"
)

const (
	tickInterval = 10 * time.Millisecond
	// gatherTickCount is how long streams need a pass before it starts, so that it serves all of them.
	gatherTickCount = int(time.Second / tickInterval)
	// maxUnsentBytes is the output to one node past which its chunks are empty.
	maxUnsentBytes = 4 << 20
)

// Host is the server of a Scanner.
type Host interface {
	// CheckReady returns an error unless the origin may answer.
	CheckReady() error
	// CheckNotStandby returns an error if the store follows another origin's commits.
	CheckNotStandby() error
	// GetCommitted returns the last record that was passed to RecordCommit.
	GetCommitted() keyspace.Offset
	// GetSequenced returns the last index that is committed in the log.
	GetSequenced() keyspace.Index
}

// Options connects a Scanner to its origin.
type Options struct {
	Host        Host
	Source      Source
	Permits     Permits
	ScannedRows prometheus.Counter
	Logger      *slog.Logger
}

// Scanner runs one scan at a time, for as long as an operator renews it.
type Scanner struct {
	Options
	env   rpc.Env
	queue permitQueue
	// scan is the last one, or nil.
	scan                 *scan
	isTicking, isReading bool
}

type scan struct {
	status.WarmRequest
	expiresAt clock.Instant
	streams   streamTable
	// pass is nil until the first has started.
	pass *pass
	// unservedTickCount counts the consecutive ticks at which streams needed another pass.
	unservedTickCount int
	restartCount      int
	pacing            pacing
	limiter           *Limiter
	// failure is the error of the last page.
	failure error
}

// New returns an idle scanner.
func New(env rpc.Env, options Options) *Scanner { return &Scanner{Options: options, env: env} }

func (s *Scanner) isActive() bool { return s.scan != nil && s.env.Now() < s.scan.expiresAt }

// RenewScan starts, resumes or continues a scan for status.WarmLease. A request for the family of the active scan joins it.
func (s *Scanner) RenewScan(request status.WarmRequest) (status.OriginScan, error) {
	if err := s.Host.CheckNotStandby(); err != nil {
		return status.OriginScan{}, err
	}
	estimatedRowCount, err := s.Source.EstimateRows(request.Family)
	switch {
	case err != nil:
		return status.OriginScan{}, err
	case s.isActive() && s.scan.Family != request.Family:
		return status.OriginScan{}, fmt.Errorf("a scan of %s is in progress, and one runs at a time", status.DescribeFamily(s.scan.Family))
	case s.isActive():
		request.ScanID = s.scan.ScanID
	case request.ScanID == 0:
		request.ScanID = wire.ScanID(s.env.Random().Uint64() | 1)
	}
	if s.scan == nil || s.scan.ScanID != request.ScanID || s.scan.Family != request.Family {
		s.scan = &scan{streams: streamTable{}, pacing: newPacing(), limiter: s.NewLimiter()}
	}
	s.scan.WarmRequest = request
	s.scan.expiresAt = s.env.Now().Add(status.WarmLease)
	s.scheduleTick()
	return s.scan.buildStatus(estimatedRowCount), nil
}

// Reset forgets the scan and its rows, which the log may never commit.
func (s *Scanner) Reset() { s.scan, s.queue = nil, permitQueue{} }

// IsReading reports whether a page is being read.
func (s *Scanner) IsReading() bool { return s.isReading }

// PauseScan ends the lease of the scan with this ID.
func (s *Scanner) PauseScan(id wire.ScanID) {
	if s.isActive() && s.scan.ScanID == id {
		s.scan.expiresAt = s.env.Now()
	}
}

func (c *scan) buildStatus(estimatedRowCount uint64) status.OriginScan {
	progress := status.OriginScan{ScanID: c.ScanID, RestartCount: c.restartCount, EstimatedRowCount: estimatedRowCount}
	if c.pass != nil {
		reached := c.pass.getLastCheckpoint()
		progress.RowCount, progress.HasEnded = reached.rowCount, reached.isEnd
		progress.IsBudgetLimited = !reached.isEnd && c.limiter.IsBudgetLimited()
	}
	if c.failure != nil {
		progress.Failure = c.failure.Error()
	}
	return progress
}

// RecordCommit takes the records of each commit, as a sequence that wire.AppendRecord built.
func (s *Scanner) RecordCommit(records []byte) {
	if s.scan != nil && s.scan.pass != nil {
		s.scan.pass.recordChanges(records)
	}
}

// HandleRequest answers with the rows that are ready, which may be none.
func (s *Scanner) HandleRequest(conn rpc.Conn, request *wire.ScanRequest) {
	if err := request.CheckPartitions(); err != nil {
		s.Logger.Warn("closed a connection that sent an invalid scan request", "error", err)
		conn.Close()
		return
	}
	// A successor could change a key at any index that is not sequenced (I10).
	evidence := wire.Evidence{LogID: s.Host.GetCommitted().LogID, AsOf: s.Host.GetSequenced()}
	chunk := wire.ScanChunk{ID: request.ID, Position: request.Position, Evidence: evidence}
	if s.isActive() && request.ScanID == s.scan.ScanID && s.Host.CheckReady() == nil {
		s.scan.streams.recordRequest(request)
		if s.scan.pass != nil && conn.GetBufferedBytes() <= maxUnsentBytes {
			s.scan.pass.fillChunk(&chunk, request, s.Host.GetSequenced())
		}
	}
	conn.Send(&chunk)
}

func (s *Scanner) scheduleTick() {
	if !s.isTicking {
		s.isTicking = true
		s.env.After(tickInterval, s.handleTick)
	}
}

func (s *Scanner) handleTick() {
	s.isTicking = false
	if !s.isActive() {
		s.releaseRows()
		return
	}
	s.scheduleTick()
	s.scan.streams.expireStreams()
	if s.advancePass() {
		s.scan.unservedTickCount = 0
	} else if s.scan.unservedTickCount++; s.scan.unservedTickCount >= gatherTickCount {
		s.startPass()
	}
}

// releaseRows frees the memory of a paused scan.
func (s *Scanner) releaseRows() {
	if s.scan != nil && s.scan.pass != nil {
		s.scan.pass.rewind()
	}
}

// advancePass drops the received blocks and reads a page. It reports false if the streams need another pass.
func (s *Scanner) advancePass() (isSufficient bool) {
	p := s.scan.pass
	if len(s.scan.streams) == 0 || p == nil {
		return len(s.scan.streams) == 0
	}
	d := s.scan.streams.measureDemand(p)
	if !d.isFollowed {
		return p.base.isEnd && !d.needsAllRows
	}
	p.dropBlocks(d.receivedBlockCount)
	if p.needsPage() {
		s.requestPage()
	}
	return true
}

// startPass resumes from the streams' positions if this process has had no pass, and else starts again from the first row.
func (s *Scanner) startPass() {
	c := s.scan
	var resumed wire.ScanPosition
	if c.pass == nil {
		resumed = c.streams.findResumePosition()
	} else {
		c.restartCount++
	}
	c.pass = newPass(s.env.Random().Uint64()|1, resumed)
	c.unservedTickCount = 0
	s.Logger.Info("scanning to warm the cache nodes", "family", c.Family, "from_row", resumed.RowCount, "rows_per_second", c.RowsPerSecond)
}
