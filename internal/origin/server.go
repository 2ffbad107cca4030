// Package origin serves an authoritative Backend to the fleet. It enforces I1: a
// write is acknowledged, and a read returns a version, only once that version is
// durable in the backend and committed in the log. It also enforces the origin's
// half of I6: each share of the read budget is held by at most one session,
// and of I10: it acts only under an epoch that the log has committed for this run.
package origin

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/originlink"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/scanner"
)

// tickInterval is the period of the server's timeouts. Those that judge another
// process count ticks instead of time, so that a pause of the origin itself
// counts as one tick.
const tickInterval = 100 * time.Millisecond

// Options configure a Server.
type Options struct {
	// Shard holds the keys that the server reads and writes. The backend must be bound to its log.
	Shard keyspace.Shard
	// Address is the host:port of the server, which the log records with its epoch.
	Address string
	// Logs lists every log replica.
	Logs []rpc.Address
	// Replicas lists the shard's origin replicas in order of preference, and ReplicaIndex selects this one. It may be empty for a single origin.
	Replicas     []ReplicaAddress
	ReplicaIndex int
	// LockID is the wire.DirectoryLock.ID of the origin's directory, or 0. It shows that an earlier holder of that lock has ended.
	LockID uint64
	// Peers lists the origins of the other shards.
	Peers []rpc.Address
	// StartWallTime is the wall-clock time of NewServer. It only orders changes of the budget.
	StartWallTime time.Time
	// Budget is the fleet's number of read permits, of which the server takes Shard's part. A value
	// from SetBudget overrides it, also after a restart, until a run starts with a different Budget.
	Budget int
	// Latency is the least time from a read's arrival to its reply. A random
	// SlowShare of the reads use SlowLatency instead.
	Latency, SlowLatency time.Duration
	SlowShare            float64
	// IsInvalidationOnly keeps a write's value out of the cache node that sent
	// it too, as an inline limit of 0 does for all other nodes.
	IsInvalidationOnly bool

	Auditor  Auditor
	Settings SettingsStore
	Epochs   EpochStore
	// ReplicaStore is required if there are standbys.
	ReplicaStore ReplicaStore
	// Config may be nil.
	Config ReplicatedConfig
	// IsBudgetRecorded, unless nil, reports whether an external database holds known. It must not block.
	IsBudgetRecorded func(known wire.BudgetState) bool
	// CheckDisk, unless nil, returns an error while the disk is stalled. It must not block.
	CheckDisk func() error
	// ScanSource supplies the rows that warm the cache nodes.
	ScanSource scanner.Source
	// OnFatal is called at most once, in a turn, with an error after which the
	// server refuses every request.
	OnFatal    func(error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Validate returns an error if a setting is out of range.
func (o *Options) Validate() error {
	switch {
	case len(o.Logs) == 0:
		return errors.New("no log replica is listed, expected at least 1")
	case o.HasStandbys() && (o.ReplicaIndex < 0 || o.ReplicaIndex >= len(o.Replicas)):
		return fmt.Errorf("replica index is %d, expected 0 to %d", o.ReplicaIndex, len(o.Replicas)-1)
	case o.Latency < 0 || o.SlowLatency < 0:
		return fmt.Errorf("latency is %v and slow latency is %v, expected at least 0", o.Latency, o.SlowLatency)
	case !(o.SlowShare >= 0 && o.SlowShare <= 1):
		return fmt.Errorf("slow share is %v, expected 0 to 1", o.SlowShare)
	default:
		return CheckFleetBudget(o.Budget, o.Shard.GetCount())
	}
}

// writePath takes writes from their arrival to their acknowledgement.
type writePath interface {
	handleWrite(conn rpc.Conn, request *wire.Write)
	acknowledgeWrites()
	// requestRecord has a record committed once the server is ready, so that each earlier copy of the data is behind the log.
	// It calls onPublish in the turn that publishes it, unless a later request precedes the commit.
	requestRecord(onPublish func())
	handleTick()
	hasPendingWrites() bool
}

// Server is the origin's state machine. Its methods are called in turns.
type Server struct {
	// processEnv outlives each run's env.
	processEnv rpc.Env
	outbox     OutboxStore
	// One of backend and external is nil.
	backend  Backend
	external ExternalBackend
	options  Options
	// configuredBudget is the original of options.Budget.
	configuredBudget int
	// localSetting dates configuredBudget in the history of the budget.
	localSetting localSetting
	// startRevision dates the start of the process.
	startRevision uint64
	metrics       *metrics
	failure       error

	scanner        *scanner.Scanner
	permitConsumer permitConsumer
	startedAt      clock.Instant
	announcer      originlink.Announcer
	// isExiting is set by BeginDrain.
	isExiting bool
	// retiredConns have used an ended run, or have sent a write to a standby.
	retiredConns connSet
	returnDelay  returnDelay
	run
}

// NewServer loads the outbox of backend, which blocks, and starts connecting to
// the log. backend is a Backend or an ExternalBackend. It must be called in the
// first turn of env.
func NewServer(env rpc.Env, backend OutboxStore, options Options) (*Server, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	s := &Server{processEnv: env, outbox: backend, options: options, configuredBudget: options.Budget, metrics: newMetrics(options.Registerer), startedAt: env.Now()}
	s.permitConsumer = permitConsumer{server: s}
	s.scanner = scanner.New(env, scanner.Options{Host: s, Source: options.ScanSource, Permits: &s.permitConsumer, ScannedRows: s.metrics.scannedRows, Logger: options.Logger})
	if err := s.beginRun(); err != nil {
		return nil, err
	}
	return s, nil
}

// enableWrites makes the store writable, saves this run's settings, and holder unless its epoch is 0, and activates
// the backend. It then calls onSuccess in a turn. It must not overlap a call of saveSettings.
func (s *Server) enableWrites(holder StoredHolder, onSuccess func()) {
	var err error
	next := s.budget.settings
	s.budget.isSaving, s.isBackendActive = true, true
	isWritable := s.publisher.isVerified
	s.env.Go(func() {
		if !isWritable {
			err = s.outbox.EnableWrites()
		}
		if err == nil {
			err = s.options.Settings.SaveSettings(wire.Append(nil, &next))
		}
		if err == nil && holder.Epoch != 0 {
			err = s.options.Epochs.SaveEpoch(holder)
		}
		if err == nil {
			err = s.getReplicated().Activate(holder.Epoch)
		}
	}, func() {
		if err != nil {
			s.fail(err)
			s.replyToBudgetRequests(err)
			return
		}
		s.finishSave(next)
		onSuccess()
		s.exchange.announceChange()
		s.advanceBudget()
	})
}

var errStarting = errors.New("origin is waiting for the log's head")

// CheckReady returns an error unless the server accepts requests.
func (s *Server) CheckReady() error {
	switch {
	case s.failure != nil:
		return s.failure
	case s.isStandby():
		return ErrStandby
	case !s.publisher.isVerified:
		return s.publisher.describeStart()
	default:
		return nil
	}
}

// checkKey rejects a key of another shard. Its writes are in another log, so this
// backend would return a replaced version as the latest.
func (s *Server) checkKey(key []byte) error {
	if !s.options.Shard.ContainsKey(key) {
		return fmt.Errorf("slot %d is outside the origin's range, which is %v", keyspace.GetSlot(key), s.options.Shard)
	}
	return keyspace.CheckKeySize(len(key))
}

// GetSequenced returns the last index that is known to be committed in the log.
func (s *Server) GetSequenced() keyspace.Index { return s.publisher.sequenced }

// HandleMessage implements rpc.Handler.
func (s *Server) HandleMessage(conn rpc.Conn, message wire.Message) {
	switch message := message.(type) {
	case *wire.Write:
		if s.writerConns.add(conn); s.isStandby() {
			s.retireConn(conn, replyLinger)
		}
		s.writer.handleWrite(conn, message)
	case *wire.ActivationQuery:
		s.announcer.HandleQuery(conn)
	case *wire.OriginRead:
		s.reader.handleRead(conn, message)
	case *wire.ScanRequest:
		s.scanner.HandleRequest(conn, message)
	case *wire.RowsQuery:
		s.handleRowsQuery(conn, message)
	case *wire.PermitLoan:
		s.permitConsumer.handleLoan(conn, message)
	case *wire.BudgetState:
		s.exchange.handleHolderState(conn, message)
	case *wire.ShareQuery:
		if s.ReportBudget(message.Budget); s.mayGrantShares(conn, message) && !s.exchange.isBudgetUnknown() {
			s.shares.isLimitedToResumed = s.publisher.mayPredecessorRead()
			s.shares.handleQuery(conn, message)
			s.invalidateResumableCopies()
		}
	default:
		s.options.Logger.Warn("closed a connection that sent an unexpected message", "type", fmt.Sprintf("%T", message))
		conn.Close()
		s.HandleClose(conn, nil)
	}
}

// mayGrantShares admits a new session only under a confirmed epoch (I10), and once no other origin reads or if it resumes
// its shares. The others keep their shares through an outage of the log, during which their reads are refused.
func (s *Server) mayGrantShares(conn rpc.Conn, query *wire.ShareQuery) bool {
	isExclusive := s.shares.isResumption(query) || !s.publisher.mayPredecessorRead()
	return s.CheckConfirmed() == nil && isExclusive || s.CheckReady() == nil && s.shares.findSession(conn) >= 0
}

// HandleClose implements rpc.Handler.
func (s *Server) HandleClose(conn rpc.Conn, _ error) {
	s.shares.removeSession(conn)
	s.writerConns.remove(conn)
	s.retiredConns.remove(conn)
	s.announcer.HandleClose(conn)
	s.exchange.holders.remove(conn)
}

func (s *Server) handleTick() {
	s.publisher.handleTick()
	if s.election != nil {
		s.election.handleTick()
	}
	s.writer.handleTick()
	s.reader.replyToWaitingReads()
	s.reader.releaseHeldReads()
	s.shares.handleTick()
	s.permitConsumer.handleTick()
	s.exchange.handleTick()
	s.advanceBudget()
	s.metrics.committedIndex.Set(float64(s.publisher.committed))
	s.metrics.sequencedIndex.Set(float64(s.publisher.sequenced))
}

func (s *Server) handleSequenced() {
	s.writer.acknowledgeWrites()
	s.advanceBudget()
	s.reader.replyToWaitingReads()
}

func (s *Server) fail(cause error) {
	if s.failure == nil {
		s.failure = cause
		s.closeLinks()
		s.announceRole()
		s.options.OnFatal(cause)
	}
}
