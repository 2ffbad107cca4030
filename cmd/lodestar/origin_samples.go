package main

import (
	"context"
	"net/http"

	"golang.org/x/sync/semaphore"

	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/status"
)

const (
	// maxSampleQueryCount bounds the memory of the audits' rows, and the requests that misses can wait behind.
	maxSampleQueryCount = 8
	// maxChangeWaiterCount bounds the work that the audits add to each commit.
	maxChangeWaiterCount = 256
)

// handleSamples adds the routes of lodestar audit.
func handleSamples(process *daemon.Process, backend *cdc.Backend) {
	process.Handle(auth.AccessRead, "GET "+status.SampleFamiliesPath, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		status.WriteJSON(writer, backend.ListFamilyNames())
	}))
	queries := semaphore.NewWeighted(maxSampleQueryCount)
	handleSampleRoute(process, status.SampleRowsPath, queries, backend.SampleRows)
	handleSampleRoute(process, status.SampleKeysPath, queries, backend.SampleKeys)
	handleSampleRoute(process, status.SampleChangesPath, semaphore.NewWeighted(maxChangeWaiterCount), backend.SampleChanges)
}

func handleSampleRoute[Request, Reply any](process *daemon.Process, path string, limit *semaphore.Weighted, sample func(context.Context, *Request) (Reply, error)) {
	daemon.HandleBlockingOperation(process, auth.AccessRead, "POST "+path, func(ctx context.Context, request *Request) (any, error) {
		if err := limit.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer limit.Release(1)
		return sample(ctx, request)
	})
}
