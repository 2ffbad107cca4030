// Package httpapi serves /v1/keys/, /v1/batch and /v1/lists/ over a frontend.Node.
package httpapi

import (
	"bytes"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/security/auth"
)

const (
	keysPath = "/v1/keys/"
	// identityHeader lets a client behind a load balancer tell which replies are monotonic.
	identityHeader = "Lodestar-Node"
	// The readers serve hits outside the node's event loop.
	readerCount = 2
	readerBytes = 64 << 10
)

// Options configures the key routes. All fields but Connections are required.
type Options struct {
	Node          frontend.Node
	BufferLimit   *frontend.BufferLimit
	Authenticator *auth.Authenticator
	Shedder       *flow.Shedder
	// Connections is shared by the process's servers. If it is nil, the server has its own.
	Connections *quota.ConnectionTable
}

type handler struct {
	shedder                *flow.Shedder
	node                   frontend.Node
	bufferLimit            *frontend.BufferLimit
	readers                chan *localReader
	readerQueue, turnQueue nodeQueue
	// identity is the value of identityHeader.
	identity []string
}

// Attach adds the key routes to mux, and makes it the handler of server. It returns
// the listener for server to serve, which holds the connections of listener within limit.
func Attach(server *http.Server, mux *http.ServeMux, listener net.Listener, options Options) net.Listener {
	registerRoutes(mux, options)
	server.Handler, server.ConnContext, server.ConnState = markRequestStart(rejectAmbiguousFraming(preserveKeyPaths(mux))), addConnectionToContext, markRequestEnd
	if options.Connections == nil {
		options.Connections = quota.NewConnectionTable(options.BufferLimit, math.MaxInt)
	}
	return newLimitedListener(listener, options.BufferLimit, options.Connections)
}

func registerRoutes(mux *http.ServeMux, options Options) {
	node, bufferLimit, authenticator := options.Node, options.BufferLimit, options.Authenticator
	if !bufferLimit.ForConnections().Reserve(readerCount * readerBytes) {
		panic(fmt.Sprintf("httpapi: buffer limit of %d bytes cannot hold %d readers of %d bytes", bufferLimit.GetLimitBytes(), readerCount, readerBytes))
	}
	h := &handler{node: node, bufferLimit: bufferLimit, shedder: options.Shedder, readers: make(chan *localReader, readerCount), identity: []string{node.GetIdentity()}}
	for range readerCount {
		h.readers <- &localReader{reader: node.NewLocalReader()}
	}
	reads, writes := authenticator.Require(auth.AccessRead, refuseOverflow(h.ServeHTTP)), authenticator.Require(auth.AccessWrite, refuseOverflow(h.ServeHTTP))
	mux.HandleFunc(keysPath, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet || request.Method == http.MethodHead {
			reads.ServeHTTP(writer, request)
		} else {
			writes.ServeHTTP(writer, request)
		}
	})
	mux.Handle(listsPath, authenticator.Require(auth.AccessRead, refuseOverflow(h.serveList)))
	mux.Handle(batchPath, authenticator.Require(auth.AccessRead, refuseOverflow(h.serveBatch)))
	mux.HandleFunc(strings.TrimSuffix(keysPath, "/"), func(writer http.ResponseWriter, _ *http.Request) {
		writeError(writer, http.StatusBadRequest, "the path has no key, expected "+keysPath+"{key}, or "+batchPath+"?key=a&key=b for several")
	})
}

// preserveKeyPaths routes key requests past the path cleaning of mux, which
// redirects /v1/keys/a//b and /v1/keys/a/../b to the URL of another key. It rejects the other
// paths that mux would redirect, and a key route behind a prefix, whose 404 would read as an absent key.
func preserveKeyPaths(mux *http.ServeMux) http.Handler {
	keysHandler, _ := mux.Handler(&http.Request{Method: http.MethodGet, URL: &url.URL{Path: keysPath}})
	listsHandler, _ := mux.Handler(&http.Request{Method: http.MethodGet, URL: &url.URL{Path: listsPath}})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch requestPath := request.URL.Path; {
		case strings.HasPrefix(requestPath, keysPath):
			keysHandler.ServeHTTP(writer, request)
		case strings.HasPrefix(requestPath, listsPath):
			listsHandler.ServeHTTP(writer, request)
		case !isCleanPath(requestPath) || strings.Contains(requestPath, keysPath):
			writeError(writer, http.StatusBadRequest, fmt.Sprintf(
				"path is %.64q, expected a route such as %s{key} at its start; check the base URL for a trailing slash or a prefix", requestPath, keysPath))
		default:
			mux.ServeHTTP(writer, request)
		}
	})
}

func isCleanPath(requestPath string) bool {
	cleaned := path.Clean(requestPath)
	return requestPath == cleaned || requestPath == cleaned+"/"
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header()[identityHeader] = h.identity
	operation, err := parseRequest(request)
	account := &quota.Account{BufferLimit: h.bufferLimit}
	if err == nil && operation.Operation != frontend.OperationRead {
		account.BufferLimit = h.bufferLimit.ForWrites()
	}
	defer account.ReleaseAll()
	if err == nil && operation.Operation == frontend.OperationSet {
		operation.Value, err = readBody(writer, request, account, "value size in bytes")
	}
	if err != nil {
		writeRequestError(writer, err, keyMethods)
		return
	}
	operation.ReceivedAt, operation.Session = clock.Now(), getSession(request)
	operation.QueueStartedAt = getConnection(request).pendingQueue.GetStart()
	result := h.execute(operation, account, h.shouldShed(request, len(request.RequestURI)+len(operation.Value)))
	setWriteTimeout(writer)
	switch {
	case result.Status != frontend.StatusOK:
		writeFailure(writer, &result)
	case operation.Operation == frontend.OperationRead:
		writeValue(writer, request, &result)
	case result.IsUnmet:
		writeError(writer, http.StatusPreconditionFailed, reasonUnmet)
	default:
		setVersionHeader(writer.Header(), &result)
		writer.Header()["Cache-Control"] = noStore
	}
}

// execute runs request, and reserves the result's value in account. If that must
// wait, the value is released and read again afterwards.
func (h *handler) execute(request *frontend.Request, account *quota.Account, isShed bool) frontend.Result {
	for {
		result, missingBytes := h.executeOnce(request, account, isShed)
		if missingBytes == 0 {
			return result
		}
		if !account.ReserveWaiting(missingBytes) {
			return quota.Refusal
		}
		request.ReadyAt = clock.Now()
	}
}

func (h *handler) executeOnce(request *frontend.Request, account *quota.Account, isShed bool) (result frontend.Result, missingBytes int) {
	keepResult := func(candidate frontend.Result) {
		if size := len(candidate.Value) - account.GetUsedBytes(); size > 0 && !account.Reserve(size) {
			missingBytes = size
		} else {
			result = candidate
		}
	}
	if request.Operation == frontend.OperationRead && !request.IsStrict {
		reader := <-h.readers
		local := reader.readKey(request)
		isHit := local.Status == frontend.StatusOK && local.Version >= request.MinVersion
		if isHit {
			keepResult(local)
			result.Value = bytes.Clone(result.Value)
		}
		if h.readers <- reader; isHit {
			return result, missingBytes
		}
	}
	if isShed {
		return makeOverloadRefusal(), 0
	}
	done := make(chan struct{})
	submitted := *request
	submitted.Done = func(candidate frontend.Result) {
		keepResult(candidate)
		close(done)
	}
	h.turnQueue.measureWait(max(request.ReceivedAt, request.ReadyAt), func() { h.node.Submit(&submitted) })
	<-done
	return result, missingBytes
}

type localReader struct {
	reader  frontend.LocalReader
	keys    [1][]byte
	results [1]frontend.Result
}

func (r *localReader) readKey(request *frontend.Request) frontend.Result {
	r.keys[0] = request.Key
	r.reader.ReadLocal(request.ReceivedAt, r.keys[:], r.results[:])
	return r.results[0]
}
