package minicluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// syncInterval is the period at which a pod's deletion and its volumes' sources are checked.
	syncInterval = 50 * time.Millisecond
	restartDelay = time.Second
)

// podWorker runs the one container of a pod that has the cluster's image.
type podWorker struct {
	cluster   *Cluster
	pod       pod
	container container
	directory string
	network   podNetwork
	// volumes holds a *mountedVolume for each name.
	volumes sync.Map
	log     *os.File
}

func (c *Cluster) runPod(added pod) {
	lock, _ := c.podLocks.LoadOrStore(added.getKey(), new(sync.Mutex))
	lock.(*sync.Mutex).Lock()
	defer lock.(*sync.Mutex).Unlock()
	w := &podWorker{cluster: c, pod: added, directory: c.getPath("pods", added.UID)}
	w.reportFault(w.runUntilTerminated())
	for w.getGracePeriod() == nil {
		time.Sleep(syncInterval)
	}
	w.sendUpdate(http.MethodDelete, "", object{"gracePeriodSeconds": 0, "preconditions": object{"uid": added.UID}})
}

func (w *podWorker) reportFault(err error) {
	if err != nil {
		w.cluster.reportFault(w.pod.Namespace, fmt.Errorf("pod %s: %w", w.pod.getKey(), err))
	}
}

// writeEvent adds a line to the pod's log.
func (w *podWorker) writeEvent(format string, arguments ...any) {
	_, _ = fmt.Fprintf(w.log, "time=%s kubelet: %s\n", time.Now().UTC().Format(time.RFC3339Nano), fmt.Sprintf(format, arguments...))
}

// getGracePeriod returns nil until the pod is deleted, and 0 if that was by force.
func (w *podWorker) getGracePeriod() *int {
	if current, _ := w.cluster.pods.findObject(w.pod.Namespace, w.pod.Name); current.UID == w.pod.UID {
		return current.DeletionGracePeriodSeconds
	}
	return new(0)
}

func (w *podWorker) sendUpdate(method, subresource string, body object) {
	err := w.cluster.callAPI(method, fmt.Sprintf("/api/v1/namespaces/%s/pods/%s%s", w.pod.Namespace, w.pod.Name, subresource), body, nil)
	// The pod's successor rejects an update for its UID.
	if err != nil && !errors.Is(err, errNotFound) && !strings.Contains(err.Error(), "metadata.uid") {
		w.reportFault(err)
	}
}

func (w *podWorker) reportStatus(phase string, isReady bool) {
	w.writeEvent("phase=%s ready=%t ip=%s", phase, isReady, w.network.ip)
	condition := object{"type": "Ready", "status": map[bool]string{true: "True", false: "False"}[isReady], "lastTransitionTime": time.Now().UTC().Format(time.RFC3339)}
	w.sendUpdate(http.MethodPatch, "/status", object{
		"metadata": object{"uid": w.pod.UID},
		"status":   object{"phase": phase, "podIP": w.network.ip, "podIPs": []object{{"ip": w.network.ip}}, "conditions": []object{condition}},
	})
}

// runUntilTerminated returns once the pod has completed, or has stopped after its deletion.
func (w *podWorker) runUntilTerminated() (err error) {
	containers := slices.DeleteFunc(slices.Concat(w.pod.Spec.InitContainers, w.pod.Spec.Containers), func(next container) bool {
		return !strings.HasPrefix(next.Image, w.cluster.options.ImageRepository+":")
	})
	if len(containers) != 1 || containers[0].Lifecycle != nil || containers[0].Command != nil {
		return fmt.Errorf("%w: expected one container of %s, without a command or lifecycle hooks", errors.ErrUnsupported, w.cluster.options.ImageRepository)
	}
	w.container = containers[0]
	if w.log, err = w.cluster.openLog(w.pod.Namespace + "." + w.pod.Name); err != nil {
		return err
	}
	defer w.log.Close()
	for err := w.syncVolumes(); err != nil; err = w.syncVolumes() {
		if w.getGracePeriod() != nil {
			return nil
		}
		w.writeEvent("%v", err)
		time.Sleep(restartDelay)
	}
	index := w.cluster.addresses.allocateIndex(w.pod.getKey())
	defer w.cluster.addresses.releaseIndex(index)
	if w.network, err = createPodNetwork(index); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.network.remove()) }()
	if err := w.createRoot(); err != nil {
		return err
	}
	w.cluster.workers.Store(w.pod.getKey(), w)
	defer w.cluster.workers.Delete(w.pod.getKey())
	for {
		state, err := w.runContainer()
		if err != nil {
			return err
		}
		gracePeriod := w.getGracePeriod()
		isTerminal := gracePeriod != nil || w.pod.Spec.RestartPolicy == "Never"
		isInterrupted := gracePeriod != nil && (*gracePeriod == 0 || w.pod.Spec.RestartPolicy == "Never")
		if !isInterrupted && (!isTerminal || !state.Success()) {
			w.reportFault(fmt.Errorf("the container has ended with %v; see %s", state, w.log.Name()))
		}
		if isTerminal {
			w.reportStatus(map[bool]string{true: "Succeeded", false: "Failed"}[state.Success()], false)
			return nil
		}
		time.Sleep(restartDelay)
	}
}

// runContainer returns once the process has exited. A deletion by force stands for the loss of the pod's machine.
func (w *podWorker) runContainer() (*os.ProcessState, error) {
	command, err := w.newCommand(context.Background(), slices.Concat(w.cluster.image.Config.Entrypoint, w.container.Args))
	if err != nil {
		return nil, err
	}
	command.Stdout, command.Stderr = w.log, w.log
	w.writeEvent("starting %s: %s", w.container.Image, command)
	if err := w.startCommand(command); err != nil {
		return nil, err
	}
	running, onExit := context.WithCancel(context.Background())
	go func() {
		_ = command.Wait() // ProcessState has the result.
		onExit()
	}()
	w.reportStatus("Running", false)
	readiness := make(chan bool)
	go w.runProbes(running, readiness)
	var terminatedAt time.Time
	for ticks := time.Tick(syncInterval); ; {
		select {
		case <-running.Done():
			w.writeEvent("%v", command.ProcessState)
			return command.ProcessState, nil
		case isReady := <-readiness:
			w.reportStatus("Running", isReady)
		case <-ticks:
		}
		switch seconds := w.getGracePeriod(); {
		case seconds == nil:
			_ = w.syncVolumes() // A volume keeps its files while a source is missing.
		case *seconds == 0 || !terminatedAt.IsZero() && time.Since(terminatedAt) > time.Duration(*seconds)*time.Second:
			w.reportFault(w.network.disconnect())
			_ = command.Process.Kill()
		case terminatedAt.IsZero():
			terminatedAt = time.Now()
			w.writeEvent("SIGTERM")
			_ = command.Process.Signal(syscall.SIGTERM)
		}
	}
}
