package simulated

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
	"example.com/lodestar/internal/status"
)

const (
	maxExportRequestBytes = 16 << 10
	// exportSequenceTimeout is how long an export waits for its view to be sequenced.
	exportSequenceTimeout = 5 * time.Second
	exportPollInterval    = 10 * time.Millisecond
)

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
func (o *Origin) RegisterRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET /v1/audit", o.serveAudit)
	mux.HandleFunc("POST /v1/export", o.serveExport)
}

func (o *Origin) serveAudit(writer http.ResponseWriter, request *http.Request) {
	text := cmp.Or(request.URL.Query().Get("since_ms"), "0")
	sinceUnixMS, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		http.Error(writer, fmt.Sprintf("since_ms is %q, expected Unix milliseconds", text), http.StatusBadRequest)
		return
	}
	var reply auditReply
	err = errStopping
	o.env.Do(func() { reply, err = auditReply{o.Audit.getUnixMS(o.env.Now()), o.Audit.GetReport(sinceUnixMS)}, nil })
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(writer, reply)
}

func (o *Origin) serveExport(writer http.ResponseWriter, request *http.Request) {
	if !o.exportMutex.TryLock() {
		http.Error(writer, "another export is in progress", http.StatusConflict)
		return
	}
	defer o.exportMutex.Unlock()
	options, err := o.parseExportRequest(writer, request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	// An export may outlast the server's timeouts. These calls fail only for a
	// connection that has no deadlines or is closed.
	controller := http.NewResponseController(writer)
	_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})

	options.OnProgress = func(doneCount, partitionCount int) {
		o.exportProgress.Store(&status.Export{DonePartitions: doneCount, Partitions: partitionCount})
	}
	options.OnProgress(0, len(options.listPartitions()))
	defer o.exportProgress.Store(nil)
	view := o.database.pebble.NewSnapshot()
	defer view.Close()
	committed, err := readMarker(view, committedKey)
	if err == nil {
		if err := o.waitUntilSequenced(request.Context(), committed); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		err = o.database.exportView(request.Context(), o.fs, view, committed, options)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writeJSON(writer, map[string]string{"offset": keyspace.Offset{LogID: o.database.logID, Index: committed}.String()})
}

func (o *Origin) parseExportRequest(writer http.ResponseWriter, request *http.Request) (ExportOptions, error) {
	options := ExportOptions{Preload: 1}
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxExportRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&options); err != nil {
		return options, fmt.Errorf("decode the request body: %w", err)
	}
	if !filepath.IsAbs(options.OutputDirectory) {
		return options, fmt.Errorf("directory is %q, expected an absolute path", options.OutputDirectory)
	}
	return options, options.validate(o.fs)
}

func (o *Origin) waitUntilSequenced(ctx context.Context, index keyspace.Index) error {
	ctx, cancel := context.WithTimeout(ctx, exportSequenceTimeout)
	defer cancel()
	for {
		err := errStopping
		o.env.Do(func() {
			if err = o.CheckReady(); err == nil && o.GetSequenced() < index {
				err = fmt.Errorf("the log has committed index %d, expected the export's index %d", o.GetSequenced(), index)
			}
		})
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(exportPollInterval):
		}
	}
}

func writeJSON(writer http.ResponseWriter, body any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(body) // fails only if the client is gone
}
