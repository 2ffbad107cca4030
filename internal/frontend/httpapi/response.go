package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
)

// stallTimeout bounds how long a client that does not read or send holds a value's memory.
const stallTimeout = 10 * time.Second

// bodyPartBytes is how much of a response a client must read within each stallTimeout.
const bodyPartBytes = 64 << 10

// Responses share these header values. Assigning them under canonical names
// avoids the allocation and the name check of Header.Set.
var (
	noCache, noStore, noSniff = []string{"no-cache"}, []string{"no-store"}, []string{"nosniff"}
	binaryType, jsonType      = []string{"application/octet-stream"}, []string{"application/json"}
	freshState, staleState    = []string{"fresh"}, []string{"stale"}
	sources                   = [...][]string{{frontend.SourceLocal.String()}, {frontend.SourcePeer.String()}, {frontend.SourceOrigin.String()}}
)

func setWriteTimeout(writer http.ResponseWriter) {
	// This fails only on a writer that has no deadline, such as a recorder.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(stallTimeout))
}

func getState(result *frontend.Result) []string {
	if result.IsStale {
		return staleState
	}
	return freshState
}

// getStatusCode returns the status of a read, or of a failed write.
func getStatusCode(result *frontend.Result) int {
	switch {
	case result.Status == frontend.StatusOK && result.Exists:
		return http.StatusOK
	case result.Status == frontend.StatusOK:
		return http.StatusNotFound
	case result.Status == frontend.StatusRefused && result.Code == frontend.RefusalWrongShard:
		return http.StatusMisdirectedRequest
	case result.Status == frontend.StatusRefused:
		return http.StatusServiceUnavailable
	case result.Status == frontend.StatusUnknown:
		return http.StatusGatewayTimeout
	case result.Status == statusOverLimit:
		return http.StatusRequestEntityTooLarge
	}
	return http.StatusBadRequest
}

func getRetryMilliseconds(result *frontend.Result) int64 {
	return max(1, result.RetryAfter.Milliseconds())
}

func setVersionHeader(header http.Header, result *frontend.Result) {
	header["Lodestar-Version"] = []string{strconv.FormatUint(uint64(result.Version), 10)}
}

// formatEntityTag is only for a read: the origin may store other bytes than a write sent.
func formatEntityTag(result *frontend.Result) string {
	tag := keyspace.MakeEntityTag(result.Version, result.Value)
	return fmt.Sprintf(entityTagFormat, tag.Version, tag.ValueHash)
}

func writeValue(writer http.ResponseWriter, request *http.Request, result *frontend.Result) {
	header := writer.Header()
	entityTag := formatEntityTag(result)
	header["Etag"] = []string{entityTag}
	setVersionHeader(header, result)
	header["Lodestar-State"], header["Lodestar-Source"] = getState(result), sources[result.Source]
	// A reply may already be almost 2 s old, so an HTTP cache must revalidate every use.
	header["Cache-Control"], header["X-Content-Type-Options"] = noCache, noSniff
	switch {
	case !result.Exists:
		writer.WriteHeader(http.StatusNotFound)
	case matchesEntityTag(request.Header["If-None-Match"], entityTag):
		writer.WriteHeader(http.StatusNotModified)
	default:
		header["Content-Type"], header["Content-Length"] = binaryType, []string{strconv.Itoa(len(result.Value))}
		_ = writeBody(writer, result.Value) // An error means that the client is gone.
	}
}

// matchesEntityTag applies the weak comparison of If-None-Match.
func matchesEntityTag(fields []string, entityTag string) bool {
	for _, field := range fields {
		for candidate := range strings.SplitSeq(field, ",") {
			if candidate = strings.TrimSpace(candidate); candidate == "*" || strings.TrimPrefix(candidate, "W/") == entityTag {
				return true
			}
		}
	}
	return false
}

func writeFailure(writer http.ResponseWriter, result *frontend.Result) {
	message := result.Reason
	switch getStatusCode(result) {
	case http.StatusServiceUnavailable:
		seconds := max(1, (result.RetryAfter+time.Second-1)/time.Second)
		writer.Header().Set("Retry-After", strconv.FormatInt(int64(seconds), 10))
		writer.Header().Set("Lodestar-Retry-After-Ms", strconv.FormatInt(getRetryMilliseconds(result), 10))
	case http.StatusGatewayTimeout:
		message = "the write may or may not be applied: " + message
	}
	writeError(writer, getStatusCode(result), message)
}

// writeRequestError answers for a *statusError or errNoMemory.
func writeRequestError(writer http.ResponseWriter, err error, allowedMethods string) {
	setWriteTimeout(writer)
	rejection, isRejected := errors.AsType[*statusError](err)
	if !isRejected {
		writeFailure(writer, &quota.Refusal)
		return
	}
	switch rejection.status {
	case http.StatusMethodNotAllowed:
		writer.Header().Set("Allow", allowedMethods)
	case http.StatusLengthRequired:
		writer.Header().Set("Connection", "close") // The unread body is not a request.
	}
	writeError(writer, rejection.status, rejection.message)
}

func writeError(writer http.ResponseWriter, status int, message string) {
	writer.Header()["Cache-Control"] = noStore
	http.Error(writer, message, status)
}

// writeBody restarts the write timeout with each part of data, so that only a client that stops reading reaches it.
func writeBody(writer http.ResponseWriter, data []byte) error {
	for part := range slices.Chunk(data, bodyPartBytes) {
		setWriteTimeout(writer)
		if _, err := writer.Write(part); err != nil {
			return err
		}
	}
	return nil
}
