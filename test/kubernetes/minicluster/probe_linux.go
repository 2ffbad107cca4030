package minicluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"example.com/lodestar/internal/clock"
)

// probeClient is the kubelet's: it checks no certificate, and opens a connection for each probe.
var probeClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}

// runProbes sends each change of the container's readiness to changes, until ctx ends.
func (w *podWorker) runProbes(ctx context.Context, changes chan<- bool) {
	startedAt, hasStarted := time.Now(), false
	reportFailure := func(kind string, err error) {
		if err != nil {
			w.reportFault(fmt.Errorf("the %s probe has failed: %w", kind, err))
		}
	}
	w.repeatProbe(ctx, w.container.StartupProbe, startedAt, func(err error) bool {
		reportFailure("startup", err)
		hasStarted = err == nil
		return false
	})
	if !hasStarted {
		return
	}
	go w.repeatProbe(ctx, w.container.LivenessProbe, startedAt, func(err error) bool {
		reportFailure("liveness", err)
		return err == nil
	})
	wasReady := false
	w.repeatProbe(ctx, w.container.ReadinessProbe, startedAt, func(err error) bool {
		if isReady := err == nil; isReady != wasReady {
			select {
			case changes <- isReady:
			case <-ctx.Done():
			}
			wasReady = isReady
		}
		return true
	})
}

// repeatProbe passes each success, and each failure from the threshold on, to handleResult, until that returns false. A nil probe succeeds once.
func (w *podWorker) repeatProbe(ctx context.Context, p *probe, startedAt time.Time, handleResult func(error) bool) {
	if p == nil {
		handleResult(nil)
		return
	}
	delay := time.Until(startedAt.Add(time.Duration(p.InitialDelaySeconds) * time.Second))
	for failureCount := 0; clock.Sleep(ctx, delay) == nil; delay = time.Duration(p.PeriodSeconds) * time.Second {
		err := w.sendProbe(ctx, p)
		if failureCount++; err == nil {
			failureCount = 0
		}
		if ctx.Err() != nil || (err == nil || failureCount >= p.FailureThreshold) && !handleResult(err) {
			return
		}
	}
}

func (w *podWorker) getProbeAddress(port any) string {
	for _, named := range w.container.Ports {
		if named.Name == port {
			port = named.ContainerPort
		}
	}
	return fmt.Sprintf("%s:%v", w.network.ip, port)
}

func (w *podWorker) sendProbe(ctx context.Context, p *probe) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(p.TimeoutSeconds)*time.Second)
	defer cancel()
	if p.TCPSocket != nil {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", w.getProbeAddress(p.TCPSocket.Port))
		if err != nil {
			return err
		}
		return conn.Close()
	}
	if p.HTTPGet == nil {
		return errors.ErrUnsupported
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.ToLower(p.HTTPGet.Scheme)+"://"+w.getProbeAddress(p.HTTPGet.Port)+p.HTTPGet.Path, nil)
	if err != nil {
		return err
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("the status is %s", response.Status)
	}
	return nil
}
