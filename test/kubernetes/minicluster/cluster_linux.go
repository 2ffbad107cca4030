package minicluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

const (
	apiAddress = "127.0.0.1:6443"
	// ZoneCount is the number of zones, each of which has two nodes.
	ZoneCount = 3
)

// Options describe a cluster.
type Options struct {
	// ProgramDirectory holds etcd, helm, kubectl and the control plane's programs.
	ProgramDirectory string
	// StateDirectory is an empty directory, over which the cluster mounts a tmpfs.
	StateDirectory string
	// LogDirectory gets the output of each program, and of all pods of each name.
	LogDirectory string
	// ImageLayout is the OCI layout that supplies every tag of ImageRepository. Containers of other images do not run.
	ImageLayout, ImageRepository string
	// DNSCacheTime is how long DNS repeats an answer, also a negative one.
	DNSCacheTime time.Duration
}

// Cluster is a control plane and its nodes. It ends with the PID namespace of its process.
type Cluster struct {
	options Options
	token   string
	client  *http.Client
	image   *image

	pods           mirror[pod]
	configMaps     mirror[configMap]
	secrets        mirror[secret]
	claims         mirror[claim]
	services       mirror[service]
	endpointSlices mirror[endpointSlice]
	addresses      addressPool

	// podLocks holds a *sync.Mutex for each pod's name, so that a successor waits for its volumes.
	podLocks sync.Map
	// workers holds the *podWorker of each running pod.
	workers sync.Map

	mutex             sync.Mutex
	faultsByNamespace map[string][]error
}

// Start returns once the cluster accepts workloads.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if os.Getpid() != 1 {
		return nil, fmt.Errorf("the process ID is %d, expected 1: the cluster changes the network and the mounts, so it needs namespaces of its own", os.Getpid())
	}
	c := &Cluster{options: options, token: rand.Text(), faultsByNamespace: map[string][]error{}}
	err := unix.Mount("tmpfs", options.StateDirectory, "tmpfs", 0, "mode=0755")
	for _, step := range []func(context.Context) error{c.loadImage, c.setUpNetwork, c.startAPIServer, c.startControllers, c.startNodes} {
		if err == nil {
			err = step(ctx)
		}
	}
	return c, err
}

func (c *Cluster) getPath(names ...string) string {
	return filepath.Join(append([]string{c.options.StateDirectory}, names...)...)
}

// reportFault records what must not happen, such as the crash of a container. An empty namespace stands for all.
func (c *Cluster) reportFault(namespace string, err error) {
	if err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.faultsByNamespace[namespace] = append(c.faultsByNamespace[namespace], err)
	}
}

// CheckFaults returns an error if a container of namespace has crashed, failed its liveness
// probe or outlasted its grace period, or if a part of the cluster has failed.
func (c *Cluster) CheckFaults(namespace string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return errors.Join(errors.Join(c.faultsByNamespace[""]...), errors.Join(c.faultsByNamespace[namespace]...))
}

// newCommand has a lower priority than the pods, with which a real cluster's control plane and clients share no core.
func (c *Cluster) newCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "nice", append([]string{"--adjustment=10", filepath.Join(c.options.ProgramDirectory, program)}, arguments...)...)
	command.Env = []string{"KUBECONFIG=" + c.getPath("kubeconfig"), "HOME=" + c.getPath("home")}
	return command
}

// RunClient runs helm or kubectl as the cluster's administrator, and returns its standard output.
func (c *Cluster) RunClient(ctx context.Context, input, program string, arguments ...string) (string, error) {
	command := c.newCommand(ctx, program, arguments...)
	command.Stdin = strings.NewReader(input)
	return collectOutput(command, command.Start)
}

func collectOutput(command *exec.Cmd, start func() error) (string, error) {
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	err := start()
	if err == nil {
		err = command.Wait()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", command, err, &output, &errorOutput)
	}
	return output.String(), err
}

func (c *Cluster) openLog(name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(c.options.LogDirectory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// ReadLog returns the output of all pods that have had this name.
func (c *Cluster) ReadLog(namespace, podName string) (string, error) {
	content, err := os.ReadFile(filepath.Join(c.options.LogDirectory, namespace+"."+podName+".log"))
	return string(content), err
}

func (c *Cluster) startProgram(program string, arguments ...string) error {
	log, err := c.openLog(program)
	if err != nil {
		return err
	}
	defer log.Close()
	command := c.newCommand(context.Background(), program, arguments...)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		c.reportFault("", errors.Join(fmt.Errorf("%s has exited; see %s", program, log.Name()), command.Wait()))
	}()
	return nil
}

func (c *Cluster) startAPIServer(ctx context.Context) error {
	signingKey, err := pki.GenerateAuthority()
	if err != nil {
		return err
	}
	authorityPath, keyPath, tokenPath := c.getPath("tls", "apiserver.crt"), c.getPath("service-accounts.pem"), c.getPath("tokens.csv")
	kubeconfig := fmt.Sprintf(`{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": "https://%s", "certificate-authority": %q}}],
		"users": [{"name": "test", "user": {"token": %q}}],
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}`, apiAddress, authorityPath, c.token)
	if err := errors.Join(
		os.WriteFile(keyPath, signingKey, 0o600),
		os.WriteFile(tokenPath, []byte(c.token+",admin,admin,system:masters\n"), 0o600),
		os.WriteFile(c.getPath("kubeconfig"), []byte(kubeconfig), 0o600),
		c.startProgram("etcd", "--data-dir="+c.getPath("etcd"), "--listen-client-urls=http://127.0.0.1:2379", "--advertise-client-urls=http://127.0.0.1:2379",
			"--listen-peer-urls=http://127.0.0.1:2380"),
		c.startProgram("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--bind-address=127.0.0.1", "--cert-dir="+c.getPath("tls"),
			"--advertise-address="+nodeIP, "--endpoint-reconciler-type=none", "--service-cluster-ip-range="+serviceRange,
			"--token-auth-file="+tokenPath, "--authorization-mode=RBAC", "--service-account-issuer=https://kubernetes.default.svc",
			"--service-account-key-file="+keyPath, "--service-account-signing-key-file="+keyPath,
			// No kubelet sends the heartbeats that would remove this plugin's taint.
			"--disable-admission-plugins=TaintNodesByCondition"),
	); err != nil {
		return err
	}
	return localcluster.Poll(ctx, func() error {
		trust, err := pki.LoadTrust(authorityPath)
		if err != nil {
			return err
		}
		c.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trust}, ForceAttemptHTTP2: true}}
		return c.callAPI(http.MethodGet, "/readyz", nil, nil)
	}, func() error { return c.CheckFaults("") })
}

func (c *Cluster) startControllers(context.Context) error {
	// Every node reaches every volume, so a pod waits for its claim on its node (attachClaim). The scheduler's own
	// wait can miss the binding, and then lasts five minutes: https://github.com/kubernetes/kubernetes/issues/93552.
	schedulerConfig := fmt.Sprintf(`{"apiVersion": "kubescheduler.config.k8s.io/v1", "kind": "KubeSchedulerConfiguration",
		"clientConnection": {"kubeconfig": %q, "qps": 500, "burst": 1000}, "leaderElection": {"leaderElect": false},
		"profiles": [{"plugins": {"multiPoint": {"disabled": [
			{"name": "VolumeBinding"}, {"name": "VolumeZone"}, {"name": "VolumeRestrictions"}, {"name": "NodeVolumeLimits"}]}}}]}`, c.getPath("kubeconfig"))
	return errors.Join(
		os.WriteFile(c.getPath("scheduler.json"), []byte(schedulerConfig), 0o600),
		c.startProgram("kube-scheduler", "--config="+c.getPath("scheduler.json"), "--secure-port=0"),
		c.startProgram("kube-controller-manager", "--kubeconfig="+c.getPath("kubeconfig"), "--secure-port=0", "--leader-elect=false", "--kube-api-qps=500", "--kube-api-burst=1000",
			"--root-ca-file="+c.getPath("tls", "apiserver.crt"), "--controllers=*,-node-lifecycle-controller",
			"--flex-volume-plugin-dir="+c.getPath("plugins"), "--pvclaimbinder-sync-period=1s", "--horizontal-pod-autoscaler-sync-period=1s"),
	)
}

func (c *Cluster) startNodes(context.Context) error {
	capacity := object{"cpu": "64", "memory": "256Gi", "pods": "110"}
	for index := range 2 * ZoneCount {
		name := fmt.Sprintf("zone-%d.node-%d", index/2, index)
		labels := object{"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": fmt.Sprintf("zone-%d", index/2)}
		node := object{"metadata": object{"name": name, "labels": labels}, "status": object{"capacity": capacity, "allocatable": capacity}}
		if err := c.callAPI(http.MethodPost, "/api/v1/nodes", node, nil); err != nil {
			return err
		}
	}
	return errors.Join(
		c.configMaps.startWatch(c, "/api/v1/configmaps?", nil),
		c.secrets.startWatch(c, "/api/v1/secrets?fieldSelector=type!=helm.sh/release.v1&", nil),
		c.claims.startWatch(c, "/api/v1/persistentvolumeclaims?", func(added claim) { c.reportFault(added.Namespace, c.provisionVolume(added)) }),
		c.endpointSlices.startWatch(c, "/apis/discovery.k8s.io/v1/endpointslices?", nil),
		c.services.startWatch(c, "/api/v1/services?", func(added service) { c.reportFault(added.Namespace, c.proxyService(added)) }),
		c.pods.startWatch(c, "/api/v1/pods?fieldSelector=spec.nodeName!=&", c.runPod),
	)
}
