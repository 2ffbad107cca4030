package httpapi

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
)

const (
	keyMethods = "GET, HEAD, PUT, DELETE"
	// initialBodyBytes of a body must arrive before its declared size is reserved.
	initialBodyBytes = 8 << 10
	// maxDiscardedBytes bounds how much of an oversized body is read before the error is sent.
	maxDiscardedBytes = 64 << 20
)

var errNoMemory = errors.New("no buffer memory")

// statusError rejects a request.
type statusError struct {
	status  int
	message string
}

func (e *statusError) Error() string { return e.message }

func newStatusError(status int, format string, arguments ...any) error {
	return &statusError{status: status, message: fmt.Sprintf(format, arguments...)}
}

func newMethodError(method, allowedMethods string) error {
	return newStatusError(http.StatusMethodNotAllowed, "method is %.32q, expected one of %s", method, allowedMethods)
}

// parseRequest returns everything but the value.
func parseRequest(request *http.Request) (*frontend.Request, error) {
	return parseRequestAt(request, keysPath)
}

// parseRequestAt is parseRequest for the key that follows route in the path.
func parseRequestAt(request *http.Request, route string) (*frontend.Request, error) {
	parsed := &frontend.Request{Key: []byte(strings.TrimPrefix(request.URL.Path, route))}
	switch request.Method {
	case http.MethodGet, http.MethodHead:
	case http.MethodPut:
		parsed.Operation = frontend.OperationSet
	case http.MethodDelete:
		parsed.Operation = frontend.OperationDelete
	default:
		return nil, newMethodError(request.Method, keyMethods)
	}
	if len(parsed.Key) == 0 {
		return nil, newStatusError(http.StatusBadRequest, "the path has no key, expected %s{key}", route)
	}
	if err := keyspace.CheckKeySize(len(parsed.Key)); err != nil {
		return nil, newStatusError(http.StatusRequestURITooLong, "%v", err)
	}
	unsupportedHeaders := unsupportedBodyHeaders
	if parsed.Operation == frontend.OperationRead {
		unsupportedHeaders = unsupportedReadHeaders
	}
	if err := checkHeaders(request.Header, unsupportedHeaders); err != nil {
		return nil, err
	}
	if parsed.Operation != frontend.OperationRead {
		var err error
		if parsed.Condition, err = parseCondition(request.Header, parsed.Operation == frontend.OperationDelete); err != nil {
			return nil, err
		}
	}
	return parsed, parseQuery(request.URL.RawQuery, parsed)
}

// These headers would change the meaning of a request if they were supported.
var (
	unsupportedReadHeaders = []string{"If-Match"}
	unsupportedBodyHeaders = []string{"If-Unmodified-Since", "Content-Range", "Content-Encoding"}
)

func checkHeaders(header http.Header, unsupportedNames []string) error {
	for _, name := range unsupportedNames {
		if len(header[name]) > 0 {
			return newStatusError(http.StatusBadRequest, "header %s is not supported with this method; send the request without it", name)
		}
	}
	return nil
}

func parseQuery(rawQuery string, parsed *frontend.Request) error {
	if rawQuery == "" {
		return nil
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "query is malformed: %v", err)
	}
	return applyParameters(query, parsed, "min_version, strict or allow_stale; write a ? in a key as %3F")
}

// applyParameters sets the read options of parsed. expectedNames is for the error of an unknown name.
func applyParameters(query url.Values, parsed *frontend.Request, expectedNames string) (err error) {
	for _, name := range slices.Sorted(maps.Keys(query)) {
		value := query.Get(name)
		switch {
		case parsed.Operation != frontend.OperationRead:
			err = errors.New("is not supported: a write takes no parameters")
		case len(query[name]) > 1:
			err = fmt.Errorf("appears %d times, expected once", len(query[name]))
		case name == "min_version":
			parsed.MinVersion, err = parseVersion(value)
		case name == "strict":
			parsed.IsStrict, err = parseBoolean(value)
		case name == "allow_stale":
			parsed.AllowsStale, err = parseBoolean(value)
		default:
			err = errors.New("is unknown, expected " + expectedNames)
		}
		if err != nil {
			return newStatusError(http.StatusBadRequest, "parameter %.64q %v", name, err)
		}
	}
	return nil
}

func parseVersion(value string) (keyspace.Version, error) {
	version, err := strconv.ParseUint(value, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("is %.64q, expected an unsigned 64-bit integer", value)
	}
	return keyspace.Version(version), nil
}

func parseBoolean(value string) (bool, error) {
	if value != "true" && value != "false" {
		return false, fmt.Errorf("is %.64q, expected true or false", value)
	}
	return value == "true", nil
}

func newBodySizeError(quantity string, size int) error {
	return newStatusError(http.StatusRequestEntityTooLarge, "%v", &keyspace.LimitError{Quantity: quantity, Size: size, Limit: keyspace.MaxValueBytes})
}

// readBody reads up to keyspace.MaxValueBytes into memory that it reserves in account. quantity names the size in an error.
func readBody(writer http.ResponseWriter, request *http.Request, account *quota.Account, quantity string) ([]byte, error) {
	// net/http reads such a body as empty.
	if !request.ProtoAtLeast(1, 1) && len(request.Header["Content-Length"]) == 0 {
		return nil, newStatusError(http.StatusLengthRequired, "an HTTP/1.0 body needs Content-Length; send that header, or use HTTP/1.1 for a chunked body")
	}
	// One byte more than the limit detects an oversized chunked body.
	maxBytes := keyspace.MaxValueBytes + 1
	if request.ContentLength >= 0 {
		maxBytes = int(request.ContentLength)
		if maxBytes > keyspace.MaxValueBytes {
			// A client that is already sending sees the error only if its write succeeds.
			if request.Header.Get("Expect") == "" && maxBytes <= maxDiscardedBytes {
				_, _ = io.Copy(io.Discard, request.Body)
			}
			return nil, newBodySizeError(quantity, maxBytes)
		}
	}
	var value []byte
	for extendedAt := 0; len(value) < maxBytes; {
		if len(value) >= extendedAt+frontend.MinProgressBytes {
			extendedAt = len(value)
			// This fails only on a writer that has no deadline, such as a recorder.
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(stallTimeout))
		}
		if len(value) == cap(value) {
			size := maxBytes
			if value == nil {
				size = min(size, initialBodyBytes)
			}
			if !account.ReserveWaiting(size - cap(value)) {
				return nil, errNoMemory
			}
			value = append(make([]byte, 0, size), value...)
		}
		size, err := request.Body.Read(value[len(value):cap(value)])
		value = value[:len(value)+size]
		switch {
		case errors.Is(err, io.EOF):
			maxBytes = len(value)
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, newStatusError(http.StatusRequestTimeout, "body is incomplete at the read timeout, after %d bytes", len(value))
		case err != nil:
			return nil, newStatusError(http.StatusBadRequest, "cannot read the body after %d bytes: %v", len(value), err)
		}
	}
	if len(value) <= keyspace.MaxValueBytes {
		return value, nil
	}
	account.ReleaseAll()
	discardedBytes, _ := io.CopyN(io.Discard, request.Body, maxDiscardedBytes)
	return nil, newBodySizeError(quantity, maxBytes+int(discardedBytes))
}
