//go:build kubernetes

package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/test/kubernetes/minicluster"
)

// connectAsUser returns a stock client of the gateways' Service, which checks that Service's name in the certificate.
func (r *release) connectAsUser(t *testing.T, user string) *redis.Client {
	trust := x509.NewCertPool()
	trust.AppendCertsFromPEM([]byte(r.readSecret(t, "lodestar-user-"+user, `ca\.crt`)))
	client := redis.NewClient(&redis.Options{
		Addr: "lodestar." + r.namespace + ".svc.cluster.local:7400", Password: r.readSecret(t, "lodestar-user-"+user, "token"),
		Dialer: (&tls.Dialer{Config: &tls.Config{RootCAs: trust}}).DialContext,
	})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func waitForValue(t *testing.T, client *redis.Client, key, expected string) {
	t.Helper()
	waitUntil(t, func(ctx context.Context) error {
		if value, err := client.Get(ctx, key).Result(); value != expected {
			return fmt.Errorf("%s is %q (%w), expected %q", key, value, err, expected)
		}
		return nil
	})
}

func TestDefaultValues(t *testing.T) {
	r := createNamespace(t, "shop", "main")
	requireSuccess(t, r.install(t))
	r.waitForFleet(t, 3, 2)
	podNames := r.listPods(t)

	t.Run("each role is spread over the zones", func(t *testing.T) {
		for role, expected := range map[string]int{"log": minicluster.ZoneCount, "cache": minicluster.ZoneCount, "origin": 2, "admission": 2, "gateway": 2} {
			zones := map[string]bool{}
			for _, node := range r.getField(t, ".spec.nodeName", "pods", "--selector=app.kubernetes.io/component="+role) {
				zones[strings.Split(node, ".")[0]] = true
			}
			if len(zones) != expected {
				t.Errorf("the zones of %s are %v, expected %d", role, zones, expected)
			}
		}
	})

	runUnderLoad(t, r.loadOperator(t), slices.Concat(r.listNodes(pki.RoleCache, 3), r.listNodes(pki.RoleGateway, 2)), []operation{
		{name: "rolling upgrade", run: func(t *testing.T) {
			secrets := r.getField(t, ".data", "secrets", "--selector=app.kubernetes.io/name=lodestar")
			r.upgradeImage(t)
			r.waitForFleet(t, 3, 2)
			if after := r.getField(t, ".data", "secrets", "--selector=app.kubernetes.io/name=lodestar"); !maps.Equal(secrets, after) || len(secrets) == 0 {
				t.Error("the upgrade has changed a Secret")
			}
			if jobs := r.getField(t, "", "jobs"); len(jobs) > 0 {
				t.Errorf("the upgrade has the Jobs %v, expected none", jobs)
			}
		}},
		{name: "eviction of one pod of each role", run: func(t *testing.T) {
			for _, role := range pki.Roles {
				requireSuccess(t, r.evictPod(t, fmt.Sprintf("lodestar-%s-0", role)))
				if err := r.evictPod(t, fmt.Sprintf("lodestar-%s-1", role)); err == nil || !strings.Contains(err.Error(), "disruption budget") {
					t.Fatalf("the eviction of a second %s pod returned %v, expected a refusal by its disruption budget", role, err)
				}
			}
			r.runKubectl(t, "wait", "pdb", "--all", "--for=jsonpath={.status.disruptionsAllowed}=1", "--timeout", operationTimeout.String())
			r.waitForPods(t, podNames...)
			r.waitForFleet(t, 3, 2)
		}},
		{name: "new certificates and a new user", run: func(t *testing.T) {
			pods, certificates := r.getRoleField(t, ".metadata.uid"), r.getCertificates(t)
			r.upgrade(t, "secrets.validityDays=30,users.report.access=read")
			expectAllChanged(t, "certificates", certificates, r.getCertificates(t))
			client := r.connectAsUser(t, "report")
			waitUntil(t, func(ctx context.Context) error { return client.Exists(ctx, "price:{1}").Err() })
			if after := r.getRoleField(t, ".metadata.uid"); !maps.Equal(pods, after) {
				t.Errorf("the pods were %v and are %v, expected no restart", pods, after)
			}
		}},
	})

	t.Run("the sidecar example reads a write through the Service", func(t *testing.T) {
		requireSuccess(t, r.connectAsUser(t, "app").Set(t.Context(), "greeting", "hello", 0).Err())
		r.runKubectl(t, "apply", "--filename", examplesPath+"sidecar.yaml")
		pod := r.findPod(t, "app=shop")
		client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:7380", Dialer: func(_ context.Context, _, address string) (net.Conn, error) {
			return cluster.DialInPod(r.namespace, pod, address)
		}})
		defer client.Close()
		waitForValue(t, client, "greeting", "hello")
	})

	t.Run("an upgrade renews only a certificate that is due", func(t *testing.T) {
		before := r.getCertificates(t)
		r.runKubectl(t, "annotate", "secret/lodestar-tls-log", "--overwrite", "lodestar/renew-after-unix-seconds=1")
		requireSuccess(t, r.runHelm(t, "upgrade", "--force-conflicts"))
		for name, certificate := range r.getCertificates(t) {
			if isRenewed := certificate != before[name]; isRenewed != (name == "lodestar-tls-log") {
				t.Errorf("isRenewed is %t for %s, expected it only for lodestar-tls-log", isRenewed, name)
			}
		}
	})

	t.Run("an upgrade cannot change the log's replicas", func(t *testing.T) {
		err := r.runHelm(t, "upgrade", `--set-json=regions=[{"name": "main", "originReplicas": 2, "logReplicas": 5, "admissionReplicas": 2}]`)
		if err == nil || !strings.Contains(err.Error(), "cannot change after the installation") {
			t.Errorf("the error is %v, expected a refusal", err)
		}
	})

	t.Run("a pod that is deleted by force passes on no identity", func(t *testing.T) {
		for _, role := range []pki.Role{pki.RoleCache, pki.RoleGateway} {
			pod, address := fmt.Sprintf("lodestar-%s-0", role), r.listNodes(role, 1)[0].Addr
			formerIdentity := r.fetchIdentity(t, address)
			// The socket keeps the pod's network namespace in use, as a process that still runs does.
			socket, err := cluster.DialInPod(r.namespace, pod, r.getRoleField(t, ".status.podIP")[pod]+":7400")
			requireSuccess(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			formerUID := r.getRoleField(t, ".metadata.uid")[pod]
			r.runKubectl(t, "delete", "pod", pod, "--force", "--grace-period=0")
			waitUntil(t, func(context.Context) error {
				if uid := r.getRoleField(t, ".metadata.uid")[pod]; uid == "" || uid == formerUID {
					return fmt.Errorf("the UID of %s is %q, expected a new one", pod, uid)
				}
				return nil
			})
			r.waitForPods(t, podNames...)
			if identity := r.fetchIdentity(t, address); identity == formerIdentity {
				t.Errorf("the identity is %s in both pods, expected two", identity)
			}
		}
	})
}

func (r *release) fetchIdentity(t *testing.T, address string) (identity string) {
	options := r.connectAsUser(t, "app").Options()
	client := redis.NewClient(&redis.Options{Addr: address, Password: options.Password, Dialer: options.Dialer})
	defer client.Close()
	waitUntil(t, func(ctx context.Context) error {
		info, err := client.Info(ctx).Result()
		_, field, isFound := strings.Cut(info, "\nnode:")
		if identity, _, _ = strings.Cut(field, "\r"); !isFound {
			return fmt.Errorf("INFO at %s is %q (%w), expected the field node", address, info, err)
		}
		return nil
	})
	return identity
}

func (r *release) evictPod(t *testing.T, name string) error {
	_, err := r.runClient(t, fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, name),
		"kubectl", "create", "--raw", fmt.Sprintf("/api/v1/namespaces/%s/pods/%s/eviction", r.namespace, name), "--filename=-")
	return err
}

func (r *release) getCertificates(t *testing.T) map[string]string {
	return r.getField(t, `.data.tls\.crt`, "secrets", "--field-selector=type=kubernetes.io/tls")
}
