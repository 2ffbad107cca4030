package host

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/status"
)

const (
	maxExportRequestBytes = 16 << 10
	// exportSequenceTimeout is how long an export waits for its view to be sequenced.
	exportSequenceTimeout = 5 * time.Second
	exportPollInterval    = 10 * time.Millisecond
)

// ErrUnavailable marks the failure of an export that may succeed later.
var ErrUnavailable = errors.New("the origin cannot export now")

var errStopping = errors.New("origin is stopping")

// auditReply is the body of GET /v1/audit.
type auditReply struct {
	// NowUnixMS is the audit's current time. It lets a reader relate the audits of
	// processes whose wall clocks differ.
	NowUnixMS int64 `json:"now_unix_ms"`
	AuditReport
}

// RegisterRoutes adds GET /v1/audit and POST /v1/export to mux. An export is
// abandoned when its request's context ends.
func (h *Host) RegisterRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET /v1/audit", h.serveAudit)
	mux.HandleFunc("POST /v1/export", h.serveExport)
}

func (h *Host) serveAudit(writer http.ResponseWriter, request *http.Request) {
	text := cmp.Or(request.URL.Query().Get("since_ms"), "0")
	sinceUnixMS, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		http.Error(writer, fmt.Sprintf("since_ms is %q, expected Unix milliseconds", text), http.StatusBadRequest)
		return
	}
	var reply auditReply
	err = errStopping
	h.env.Do(func() { reply, err = auditReply{h.Audit.getUnixMS(h.env.Now()), h.Audit.GetReport(sinceUnixMS)}, nil })
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	status.WriteJSON(writer, reply)
}

func (h *Host) serveExport(writer http.ResponseWriter, request *http.Request) {
	if !h.exportMutex.TryLock() {
		http.Error(writer, "another export is in progress", http.StatusConflict)
		return
	}
	defer h.exportMutex.Unlock()
	options, err := h.parseExportRequest(writer, request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	// An export may outlast the server's timeouts. These calls fail only for a
	// connection that has no deadlines or is closed.
	controller := http.NewResponseController(writer)
	_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})

	if h.env.Do(func() { h.exportEpoch, err = h.GetEpoch(), h.CheckNotStandby() }); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	options.OnProgress = func(doneCount, partitionCount int) {
		h.exportProgress.Store(&status.Export{DonePartitions: doneCount, Partitions: partitionCount})
	}
	options.OnProgress(0, len(options.ListPartitions()))
	defer h.exportProgress.Store(nil)
	defer h.exportLimiter.Store(nil)
	offset, err := h.export(request.Context(), options)
	switch {
	case errors.Is(err, ErrUnavailable):
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	default:
		status.WriteJSON(writer, map[string]string{"offset": offset.String()})
	}
}

func (h *Host) parseExportRequest(writer http.ResponseWriter, request *http.Request) (ExportOptions, error) {
	options := ExportOptions{Preload: 1, Shard: h.shard}
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxExportRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&options); err != nil {
		return options, fmt.Errorf("decode the request body: %w", err)
	}
	if !filepath.IsAbs(options.OutputDirectory) {
		return options, fmt.Errorf("directory is %q, expected an absolute path", options.OutputDirectory)
	}
	return options, options.Validate(h.fs)
}

// checkExportEpoch fails once the replica has been a standby during the export, which may have dropped rows of its view (I10).
func (h *Host) checkExportEpoch() error {
	if h.exportEpoch != 0 && h.GetEpoch() != h.exportEpoch {
		return fmt.Errorf("%w, or has been one since the export started in epoch %d", origin.ErrStandby, h.exportEpoch)
	}
	return h.CheckNotStandby()
}

// WaitUntilSequenced waits a few seconds at most for the log to commit index. It is called outside the turns.
func (h *Host) WaitUntilSequenced(ctx context.Context, index keyspace.Index) error {
	ctx, cancel := context.WithTimeout(ctx, exportSequenceTimeout)
	defer cancel()
	for {
		err := errStopping
		h.env.Do(func() {
			if err = cmp.Or(h.checkExportEpoch(), h.CheckReady()); err == nil && h.GetSequenced() < index {
				err = fmt.Errorf("the log has committed index %d, expected the export's index %d", h.GetSequenced(), index)
			}
		})
		if err == nil {
			return nil
		}
		if errors.Is(err, origin.ErrStandby) { // Another origin may commit other records at index.
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		case <-time.After(exportPollInterval):
		}
	}
}
