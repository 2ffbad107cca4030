//go:build kubernetes

package kubernetes

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/history"
)

const scaleDownMessage = "the StatefulSet was scaled down"

// installRegions follows the manual, with two cache nodes and two gateways in each region.
func installRegions(t *testing.T) (releases []*release) {
	for _, region := range []string{"us", "eu", "ap"} {
		releases = append(releases, createNamespace(t, "lodestar-"+region, region, "--values", examplesPath+"three-regions.yaml", "--set=cache.replicas=2,region="+region))
	}
	requireSuccess(t, releases[0].runHelm(t, "install"))
	var fleetSecret struct{ Data json.RawMessage }
	requireSuccess(t, json.Unmarshal([]byte(releases[0].runKubectl(t, "get", "secret/lodestar-fleet", "--output=json")), &fleetSecret))
	var group errgroup.Group
	for _, r := range releases[1:] {
		_, err := r.runClient(t, `{"apiVersion": "v1", "kind": "Secret", "metadata": {"name": "lodestar-fleet"}, "data": `+string(fleetSecret.Data)+"}", "kubectl", "apply", "--filename=-")
		requireSuccess(t, err)
		r.arguments = append(r.arguments, "--set=secrets.fleetSecret=lodestar-fleet")
		group.Go(func() error { return r.install(t) })
	}
	requireSuccess(t, group.Wait())
	return releases
}

// killPods ends every pod at once, without a signal or a reset of its connections.
func (r *release) killPods(t *testing.T) error {
	_, err := r.runClient(t, "", "kubectl", "delete", "pods", "--all", "--force", "--grace-period=0", "--wait=false")
	return err
}

func TestThreeRegions(t *testing.T) {
	releases := installRegions(t)
	us, eu := releases[0], releases[1]
	us.waitForFleet(t, 6, 6)
	podNames := us.listPods(t)
	// The budget must stay below the config file's through every operation.
	us.runLodestar(t, "budget", "30000")
	var nodes []history.Node
	for _, r := range releases {
		cacheCount, gatewayCount := 2, 2
		if r == eu {
			cacheCount, gatewayCount = 4, 3
		}
		nodes = slices.Concat(nodes, r.listNodes(pki.RoleCache, cacheCount), r.listNodes(pki.RoleGateway, gatewayCount))
	}
	addedPodNames := []string{"lodestar-cache-2", "lodestar-cache-3", "lodestar-gateway-2"}
	scaleUp := func(t *testing.T) {
		eu.upgrade(t, "cache.replicas=4,gateway.replicas=3,gateway.autoscaling.maxReplicas=3")
		eu.waitForPods(t, slices.Concat(podNames, addedPodNames)...)
		eu.waitForFleet(t, 8, 7)
	}

	runUnderLoad(t, us.loadOperator(t), nodes, []operation{
		{name: "rolling upgrade", run: func(t *testing.T) {
			for _, r := range releases {
				r.upgradeImage(t)
				r.waitForFleet(t, 6, 6)
			}
		}},
		{name: "scale up", run: scaleUp},
		{name: "scale down", run: func(t *testing.T) {
			before := eu.getRoleField(t, ".metadata.uid")
			eu.upgrade(t, "cache.replicas=2,gateway.replicas=2,gateway.autoscaling.maxReplicas=2")
			eu.waitForPods(t, podNames...)
			// A process that had not left would be awaited for five minutes.
			eu.waitForFleet(t, 6, 6)
			for _, name := range addedPodNames {
				if delete(before, name); eu.countInLog(t, name, scaleDownMessage) != 1 {
					t.Errorf("the log of %s lacks %q", name, scaleDownMessage)
				}
			}
			if after := eu.getRoleField(t, ".metadata.uid"); !maps.Equal(before, after) {
				t.Errorf("the other pods were %v and are %v, expected no restart", before, after)
			}
		}},
		{name: "every pod returns at a new address", isFault: true, run: func(t *testing.T) {
			addresses := map[*release]map[string]string{}
			for _, r := range releases {
				addresses[r] = r.getRoleField(t, ".status.podIP")
			}
			var group errgroup.Group
			for _, r := range releases {
				group.Go(func() error { return r.killPods(t) })
			}
			requireSuccess(t, group.Wait())
			for _, r := range releases {
				r.waitForPods(t, podNames...)
				expectAllChanged(t, "addresses", addresses[r], r.getRoleField(t, ".status.podIP"))
			}
			us.waitForFleet(t, 6, 6)
		}},
		{name: "a region loses its volumes", isFault: true, run: func(t *testing.T) {
			volumes := us.getField(t, ".spec.volumeName", "pvc")
			us.runKubectl(t, "delete", "statefulsets", "--all", "--cascade=orphan")
			requireSuccess(t, us.killPods(t))
			_, err := us.runClient(t, "", "helm", "uninstall", "lodestar", "--wait")
			requireSuccess(t, err)
			us.runKubectl(t, "delete", "pvc", "--all")
			// The installation runs the bootstrap again, beside the preferred origin's empty volume.
			requireSuccess(t, us.install(t))
			expectAllChanged(t, "volumes", volumes, us.getField(t, ".spec.volumeName", "pvc"))
			us.waitForFleet(t, 6, 6)
			if output := us.runLodestar(t, "budget"); !strings.Contains(output, "30,000") {
				t.Errorf("lodestar budget printed %q, expected 30,000", output)
			}
		}},
		{name: "scale up under the names that left", run: scaleUp},
	})
}

// upgradeImage replaces every pod of the StatefulSets, and checks that none left the fleet.
func (r *release) upgradeImage(t *testing.T) {
	before := r.getRoleField(t, ".status.podIP")
	r.upgrade(t, "image.tag=next")
	expectAllChanged(t, "addresses", before, r.getRoleField(t, ".status.podIP"))
	for name, image := range r.getRoleField(t, ".spec.containers[0].image") {
		if count := r.countInLog(t, name, scaleDownMessage) + r.countInLog(t, name, "cannot read the StatefulSet's scale"); image != imageRepository+":next" || count > 0 {
			t.Errorf("%s has the image %s and %d messages about a scale-down, expected the tag next and none", name, image, count)
		}
	}
}
