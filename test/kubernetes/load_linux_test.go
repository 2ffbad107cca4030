//go:build kubernetes

package kubernetes

import (
	"encoding/base64"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/scenario"
)

// minPlannedFreshShare is the share of reads that a planned operation must leave fresh.
const minPlannedFreshShare = 0.99999

// The pods, the control plane and the clients share a few cores, so the slowest reads measure the machine.
var hasSpeedTarget = flag.Bool("speed-target", false, "count a read as fresh only within 250 ms; it needs idle cores")

// operation is one subtest that runs under the load.
type operation struct {
	name string
	// isFault exempts the operation from minPlannedFreshShare. The promises hold throughout.
	isFault bool
	run     func(*testing.T)
}

// loadOperator returns the operator's view of the fleet, from what the release has installed.
func (r *release) loadOperator(t *testing.T) *config.Operator {
	path := filepath.Join(t.TempDir(), "lodestar.toml")
	requireSuccess(t, os.WriteFile(path, []byte(r.runKubectl(t, "get", "configmap/lodestar-config", `--output=jsonpath={.data.lodestar\.toml}`)), 0o600))
	fleet, err := config.Load(path)
	requireSuccess(t, err)
	fleet.SecretsDirectory = t.TempDir()
	directory := filepath.Join(fleet.SecretsDirectory, "operator")
	requireSuccess(t, os.Mkdir(directory, 0o700))
	for name, key := range map[string]string{"token": "token", "ca.crt": `ca\.crt`} {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, name), []byte(r.readSecret(t, "lodestar-user-operator", key)), 0o600))
	}
	operator, err := fleet.LoadOperator("")
	requireSuccess(t, err)
	return operator
}

func (r *release) readSecret(t *testing.T, name, key string) string {
	content, err := base64.StdEncoding.DecodeString(r.runKubectl(t, "get", "secret/"+name, "--output=jsonpath={.data."+key+"}"))
	requireSuccess(t, err)
	return string(content)
}

// listNodes returns the release's first count cache nodes or gateways.
func (r *release) listNodes(role pki.Role, count int) (nodes []history.Node) {
	for ordinal := range count {
		pod := fmt.Sprintf("lodestar-%s-%d", role, ordinal)
		nodes = append(nodes, history.Node{
			Name: r.region + "-" + pod, Region: r.region, Addr: fmt.Sprintf("%s.lodestar-peers.%s.svc.cluster.local:7400", pod, r.namespace), IsGateway: role == pki.RoleGateway,
		})
	}
	return nodes
}

// runUnderLoad runs the operations in order, and judges the promises and the planned ones' reads. Every node must run at the end.
func runUnderLoad(t *testing.T, operator *config.Operator, nodes []history.Node, operations []operation) {
	progress, err := os.Create(filepath.Join(logDirectory, t.Name()+".log"))
	requireSuccess(t, err)
	defer progress.Close()
	var recorded *history.History
	boundaries := []time.Time{time.Now()}
	report, err := scenario.VerifyFleet(t.Context(), scenario.FleetOptions{
		Nodes: nodes, Operator: operator, Duration: time.Second, Seed: 1, Progress: progress, ExplainsMisses: true,
		Load: loadgen.Mix{ReadRate: 12000, WriteRate: 150, DeleteShare: 0.05, RESPRate: 200},
		RunOperations: func(h *history.History) {
			recorded = h
			for _, next := range operations {
				_, _ = fmt.Fprintf(progress, ">>> %s at %s\n", next.name, time.Now().UTC().Format(time.RFC3339Nano))
				isPassed := t.Run(next.name, next.run)
				if boundaries = append(boundaries, time.Now()); !isPassed {
					return
				}
			}
		},
	})
	requireSuccess(t, err)
	for index, end := range boundaries[1:] {
		// The other classes aim at single nodes, also stopped ones.
		score := recorded.Score(history.Filter{From: boundaries[index], To: end, Classes: []history.Class{history.ClassMain}})
		counts, name := score.Counts, operations[index].name
		t.Logf("%s, %.0f s: %d of %d reads were fresh in time and %d late, and %d of %d writes acknowledged; the longest send delay was %v", name, end.Sub(boundaries[index]).Seconds(),
			counts[history.Fresh], counts[history.Reads], counts[history.Late], counts[history.Acknowledged], counts[history.Writes], score.MaxSendDelay)
		if !*hasSpeedTarget {
			counts[history.Fresh] += counts[history.Late]
		}
		if share := counts.GetShare(history.Fresh); !operations[index].isFault && share < minPlannedFreshShare {
			t.Errorf("%s: the fresh share is %v, expected at least %v; %s has the causes", name, share, minPlannedFreshShare, progress.Name())
		}
	}
	if t.Log(report); !report.IsPassed {
		t.Error("a promise or a final check has failed")
	}
}
