//go:build kubernetes

package kubernetes

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func renderChart(t *testing.T, arguments ...string) (string, error) {
	return cluster.RunClient(t.Context(), "", "helm", append([]string{"template", "lodestar", chartPath, "--kube-version=1.34.0"}, arguments...)...)
}

func TestInvalidValuesAreRefused(t *testing.T) {
	threeRegions := "--values=" + examplesPath + "three-regions.yaml"
	for expected, arguments := range map[string][]string{
		"'replica' not allowed":                    {"--set=cache.replica=3"},
		"/cache/replicas":                          {"--set=cache.replicas=0"},
		"/config/partitions":                       {"--set=config.partitions=100"},
		"/config/regions":                          {"--set=config.regions={a}"},
		"/users/operator":                          {"--set=users.operator.access=read"},
		"/bootstrap/notAfter":                      {"--set=bootstrap.notAfter=tomorrow"},
		"certManager.issuerRef.name is empty":      {"--set=certManager.enabled=true"},
		`region is "", expected one of [us eu ap]`: {threeRegions},
		"secrets.fleetSecret is empty":             {threeRegions, "--set=region=eu"},
		`"copy" of secrets.fleetSecret is absent`:  {threeRegions, "--set=region=eu,secrets.fleetSecret=copy"},
		"the sum of logReplicas over regions is 0": {`--set-json=regions=[{"name": "a", "originReplicas": 1, "logReplicas": 0, "admissionReplicas": 1}]`},
		`region "a" has no domain`: {"--set=region=a", `--set-json=regions=[{"name": "a", "originReplicas": 1, "logReplicas": 1, "admissionReplicas": 1},
			{"name": "b", "originReplicas": 0, "logReplicas": 0, "admissionReplicas": 0}]`},
	} {
		if _, err := renderChart(t, arguments...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: the error is %v, expected %q", arguments, err, expected)
		}
	}
}

func TestBootstrapNeedsInstallationOrFutureTime(t *testing.T) {
	future := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	for _, test := range []struct {
		arguments []string
		hasJob    bool
	}{
		{nil, true},
		{[]string{"--set=bootstrap.enabled=false"}, false},
		{[]string{"--set=bootstrap.notAfter=2020-01-01T00:00:00Z"}, false},
		{[]string{"--is-upgrade"}, false},
		{[]string{"--is-upgrade", "--set=bootstrap.notAfter=" + future}, true},
	} {
		rendered, err := renderChart(t, test.arguments...)
		requireSuccess(t, err)
		if hasJob := strings.Contains(rendered, "kind: Job"); hasJob != test.hasJob {
			t.Errorf("%q: hasJob is %t, expected %t", test.arguments, hasJob, test.hasJob)
		}
	}
}

// Argo CD applies what helm template renders, which cannot read the installed Secrets.
func TestSecondRenderingWithoutACluster(t *testing.T) {
	r := createNamespace(t, "rendered", "main")
	applyChart := func(selector string, arguments ...string) (string, error) {
		rendered, err := renderChart(t, append(arguments, "--namespace", r.namespace, "--set=pod.nodeSelector.pool=absent")...)
		requireSuccess(t, err)
		return r.runClient(t, rendered, "kubectl", "apply", "--filename=-", "--selector="+selector)
	}
	const jobSelector, secretSelector = "app.kubernetes.io/component=bootstrap", "app.kubernetes.io/name=lodestar"
	notAfter := "--set=bootstrap.notAfter=" + time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	for _, tag := range []string{"first", "second"} {
		_, err := applyChart(jobSelector, notAfter, "--set=image.tag="+tag)
		requireSuccess(t, err)
	}
	_, err := applyChart(secretSelector, "--show-only=templates/secrets.yaml")
	requireSuccess(t, err)
	before := r.getField(t, ".data", "secrets")
	_, err = applyChart(secretSelector, "--show-only=templates/secrets.yaml")
	if after := r.getField(t, ".data", "secrets"); err == nil || !strings.Contains(err.Error(), "immutable") || !maps.Equal(before, after) {
		t.Errorf("the error is %v and isUnchanged is %t, expected a refusal that leaves each Secret unchanged", err, maps.Equal(before, after))
	}
}

// The API server validates the built-in kinds. It knows the others only by name.
func TestOptionalObjects(t *testing.T) {
	r := createNamespace(t, "options", "main")
	r.runKubectl(t, "apply", "--filename=testdata/definitions.yaml")
	r.runKubectl(t, "wait", "--filename=testdata/definitions.yaml", "--for=condition=Established")
	rendered, err := renderChart(t, "--namespace", r.namespace, "--values=testdata/options.yaml")
	requireSuccess(t, err)
	applyRendered := func(output string) string {
		printed, err := r.runClient(t, rendered, "kubectl", "create", "--dry-run=server", "--validate=strict", "--warnings-as-errors", "--filename=-", "--output="+output)
		requireSuccess(t, err)
		return printed
	}
	names := strings.Fields(applyRendered("name"))
	for name, expected := range map[string]bool{
		"certificate.cert-manager.io/lodestar-gateway": true, "scrapeconfig.monitoring.coreos.com/lodestar": true, "secret/lodestar-tls-gateway": false,
	} {
		if slices.Contains(names, name) != expected {
			t.Errorf("the objects are %v, expected the presence of %s to be %t", names, name, expected)
		}
	}
	if expected := imageRepository + ":20300131"; !strings.Contains(rendered, expected) {
		t.Errorf("no container has the image %s, whose tag is a number in the values", expected)
	}
	dashboard, err := os.ReadFile("../../deploy/grafana/dashboard.json")
	requireSuccess(t, err)
	if applyRendered(`jsonpath={.data.lodestar\.json}`) != string(dashboard) {
		t.Error("the ConfigMap's dashboard differs from deploy/grafana/dashboard.json")
	}
	rules, err := os.ReadFile("../../deploy/prometheus/rules.yml")
	requireSuccess(t, err)
	if alerts, expected := strings.Fields(applyRendered("jsonpath={.spec.groups[*].rules[*].alert}")), strings.Count(string(rules), "- alert:"); len(alerts) != expected {
		t.Errorf("the PrometheusRule has the alerts %v, expected %d", alerts, expected)
	}
}
