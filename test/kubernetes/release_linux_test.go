//go:build kubernetes

package kubernetes

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/localcluster"
)

// release is the Helm release lodestar in a namespace of its own.
type release struct {
	namespace, region string
	// arguments go to every install and upgrade.
	arguments []string
}

// createNamespace returns a release whose namespace admits only pods that meet the restricted Pod Security Standard.
func createNamespace(t *testing.T, namespace, region string, arguments ...string) *release {
	r := &release{namespace, region, append(arguments, fmt.Sprintf("--set=dnsCacheSeconds=%d", dnsCacheSeconds))}
	r.runKubectl(t, "create", "namespace", namespace)
	r.runKubectl(t, "label", "namespace", namespace, "pod-security.kubernetes.io/enforce=restricted")
	t.Cleanup(func() {
		if t.Failed() {
			output, _ := cluster.RunClient(context.Background(), "", "kubectl", "--namespace", namespace, "get", "pods,jobs,pvc", "--output=wide")
			t.Logf("namespace %s:\n%s", namespace, output)
		}
		faults := cluster.CheckFaults(namespace)
		// Idle pods would take CPU time from the next test.
		_, err := cluster.RunClient(context.Background(), "", "kubectl", "--namespace", namespace, "delete", "statefulsets,deployments", "--all", "--wait=false")
		requireSuccess(t, errors.Join(faults, err))
	})
	return r
}

func (r *release) runClient(t *testing.T, input, program string, arguments ...string) (string, error) {
	// A client's own timeout comes first, because its message names the cause.
	ctx, cancel := context.WithTimeout(t.Context(), operationTimeout+10*time.Second)
	defer cancel()
	return cluster.RunClient(ctx, input, program, append([]string{"--namespace", r.namespace}, arguments...)...)
}

func (r *release) runKubectl(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := r.runClient(t, "", "kubectl", arguments...)
	requireSuccess(t, err)
	return output
}

// runHelm runs install or upgrade with the release's arguments, and then these.
func (r *release) runHelm(t *testing.T, verb string, arguments ...string) error {
	_, err := r.runClient(t, "", "helm", slices.Concat([]string{verb, "lodestar", chartPath, "--timeout", operationTimeout.String()}, r.arguments, arguments)...)
	return err
}

func (r *release) install(t *testing.T) error {
	return r.runHelm(t, "install", "--wait", "--wait-for-jobs")
}

// upgrade adds values to the release's arguments, and waits until the pods have them.
func (r *release) upgrade(t *testing.T, values string) {
	t.Helper()
	r.arguments = append(r.arguments, "--set="+values)
	requireSuccess(t, r.runHelm(t, "upgrade", "--wait", "--wait-for-jobs"))
}

// getField maps the name of each selected object to the value of a JSONPath, which is empty if only the names matter.
func (r *release) getField(t *testing.T, path string, selection ...string) map[string]string {
	t.Helper()
	values := map[string]string{}
	for line := range strings.Lines(r.runKubectl(t, append([]string{"get", `--output=jsonpath={range .items[*]}{.metadata.name} {` + cmp.Or(path, ".kind") + `}{"\n"}{end}`}, selection...)...)) {
		name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		values[name] = value
	}
	return values
}

// getRoleField is getField for the pods of the StatefulSets.
func (r *release) getRoleField(t *testing.T, path string) map[string]string {
	t.Helper()
	return r.getField(t, path, "pods", "--selector=statefulset.kubernetes.io/pod-name")
}

// findPod returns the name of a pod that has label, and is running and not terminating.
func (r *release) findPod(t *testing.T, label string) (name string) {
	t.Helper()
	waitUntil(t, func(context.Context) error {
		for candidate, deletedAt := range r.getField(t, ".metadata.deletionTimestamp", "pods", "--selector="+label, "--field-selector=status.phase=Running") {
			if name = candidate; deletedAt == "" {
				return nil
			}
		}
		return fmt.Errorf("no pod with %s runs", label)
	})
	return name
}

func (r *release) findStatusPage(t *testing.T) string {
	t.Helper()
	r.runKubectl(t, "rollout", "status", "deployment/lodestar-status-page", "--timeout", operationTimeout.String())
	return r.findPod(t, "app.kubernetes.io/component=status-page")
}

// runLodestar runs an operator's command as the manual does.
func (r *release) runLodestar(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := cluster.Exec(t.Context(), r.namespace, r.findStatusPage(t), append([]string{"lodestar"}, arguments...)...)
	requireSuccess(t, err)
	return output
}

// waitForFleet waits until the whole fleet is ready and warm, with exactly these numbers of cache nodes and gateways.
func (r *release) waitForFleet(t *testing.T, cacheCount, gatewayCount int) {
	t.Helper()
	waitUntil(t, func(context.Context) error {
		fleet := new(status.Fleet)
		requireSuccess(t, json.Unmarshal([]byte(r.runLodestar(t, "status", "--json", "--wait", operationTimeout.String())), fleet))
		if caches, gateways := len(fleet.GetProcesses(pki.RoleCache)), len(fleet.GetProcesses(pki.RoleGateway)); caches != cacheCount || gateways != gatewayCount || len(fleet.LostNodes) > 0 {
			return fmt.Errorf("the fleet has %d cache nodes, %d gateways and the lost nodes %v, expected %d, %d and none", caches, gateways, fleet.LostNodes, cacheCount, gatewayCount)
		}
		return nil
	})
}

// waitForPods waits until the pods of the StatefulSets have exactly these names, and are ready.
func (r *release) waitForPods(t *testing.T, names ...string) {
	t.Helper()
	expected := map[string]string{}
	for _, name := range names {
		expected[name] = "True"
	}
	waitUntil(t, func(context.Context) error {
		if readiness := r.getRoleField(t, `.status.conditions[?(@.type=="Ready")].status`); !maps.Equal(readiness, expected) {
			return fmt.Errorf("the pods' readiness is %v, expected %v", readiness, expected)
		}
		return nil
	})
}

func (r *release) listPods(t *testing.T) []string {
	t.Helper()
	return slices.Sorted(maps.Keys(r.getRoleField(t, "")))
}

// countInLog returns how often text occurs in the output of the pods that have had podName.
func (r *release) countInLog(t *testing.T, podName, text string) int {
	t.Helper()
	content, err := cluster.ReadLog(r.namespace, podName)
	requireSuccess(t, err)
	return strings.Count(content, text)
}

func waitUntil(t *testing.T, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), operationTimeout)
	defer cancel()
	requireSuccess(t, localcluster.Poll(ctx, func() error { return check(ctx) }, func() error {
		// A check runs kubectl, whose start costs more CPU time than a second of the load.
		return errors.Join(clock.Sleep(context.Background(), 300*time.Millisecond), cluster.CheckFaults(""))
	}))
}

// expectAllChanged fails unless both maps have the same keys, and no equal value.
func expectAllChanged(t *testing.T, description string, before, after map[string]string) {
	t.Helper()
	if !maps.EqualFunc(before, after, func(a, b string) bool { return a != b }) || len(before) == 0 {
		t.Errorf("the %s were %v and are %v, expected each to change", description, before, after)
	}
}
