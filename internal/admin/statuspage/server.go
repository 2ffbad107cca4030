// Package statuspage serves the live status page of a fleet, and the fleet's
// processes as Prometheus targets.
//
// It runs outside the roles, so that it survives their faults. It asks each
// process for its status once a second, whatever the number of viewers.
package statuspage

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"html/template"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'"

//go:embed page.html.tmpl page.css page.js
var assets embed.FS

var pageTemplate = template.Must(template.ParseFS(assets, "page.html.tmpl"))

type server struct {
	latest        atomic.Pointer[recording]
	authenticator *auth.Authenticator
}

// Serve polls the fleet and serves the page on listener until ctx ends. It calls
// getClient for each poll. Every request needs monitor access. It closes listener.
func Serve(ctx context.Context, listener net.Listener, getClient func() *status.Client, authenticator *auth.Authenticator) error {
	s := &server{authenticator: authenticator}
	s.latest.Store(&recording{fleet: collectFleet(ctx, getClient(), nil)})
	httpServer := &http.Server{
		Handler: authenticator.Require(auth.AccessMonitor, s.newHandler()), MaxHeaderBytes: 16 << 10,
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: time.Minute,
	}
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel()
	poller.Go(func() {
		s.pollFleet(ctx, getClient)
		_ = httpServer.Close()
	})
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *server) pollFleet(ctx context.Context, getClient func() *status.Client) {
	for range clock.Ticks(ctx, pollInterval) {
		previous := s.latest.Load()
		s.latest.Store(previous.extend(collectFleet(ctx, getClient(), previous.fleet)))
	}
}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", s.servePage)
	mux.HandleFunc("GET /v1/targets", s.serveTargets)
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.Handle("GET /page.css", http.FileServerFS(assets))
	mux.Handle("GET /page.js", http.FileServerFS(assets))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(writer, request)
	})
}

func (s *server) servePage(writer http.ResponseWriter, request *http.Request) {
	var page bytes.Buffer
	latest := s.latest.Load()
	v := buildView(latest, request.URL.Query().Get("process"))
	v.addHotKeys(latest.fleet, s.authenticator.GetRequestGrant(request).GetAccess() >= auth.AccessRead)
	if err := pageTemplate.Execute(&page, v); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = page.WriteTo(writer) // fails only if the viewer is gone
}

// targetGroup is an element of Prometheus's HTTP service discovery format.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// serveTargets lists this server and unreachable processes too, so that Prometheus reports them as down.
func (s *server) serveTargets(writer http.ResponseWriter, request *http.Request) {
	fleet := s.latest.Load().fleet
	if len(fleet.Regions) == 0 {
		// After an error Prometheus keeps its targets; after a short list it would drop the cache nodes.
		http.Error(writer, "no log replica has listed the cache nodes yet", http.StatusServiceUnavailable)
		return
	}
	groups := []targetGroup{{[]string{request.Host}, map[string]string{"role": "status-page"}}}
	for _, process := range fleet.ListAllProcesses() {
		labels := map[string]string{"instance": process.Name, "role": string(process.Role), "region": process.Region}
		if fleet.IsSharded() && process.Role != pki.RoleGateway {
			labels["shard"] = strconv.Itoa(process.Shard)
		}
		groups = append(groups, targetGroup{[]string{process.HTTPAddr}, labels})
	}
	status.WriteJSON(writer, groups)
}
