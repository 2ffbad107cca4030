package minicluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	nodeIP       = "10.244.0.1"
	serviceRange = "10.96.0.0/24"
	apiServiceIP = "10.96.0.1"
	// dnsIP and ExternalIP are outside serviceRange, so that no Service gets them.
	dnsIP = "10.96.1.10"
	// ExternalIP is an address of the cluster's process that pods reach, for a server outside the cluster.
	ExternalIP         = "10.96.1.20"
	namespaceDirectory = "/run/netns"
)

// setUpNetwork routes between the pods. Packets to an unused address are dropped without a reply.
func (c *Cluster) setUpNetwork(context.Context) error {
	if err := errors.Join(
		os.MkdirAll(namespaceDirectory, 0o755),
		unix.Mount("tmpfs", namespaceDirectory, "tmpfs", 0, ""),
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0),
		runCommand("link set lo up\naddress add "+nodeIP+"/32 dev lo\nroute add local 10.96.0.0/16 dev lo\nroute add blackhole 10.244.0.0/16\n", "ip", "-batch", "-"),
	); err != nil {
		return err
	}
	return errors.Join(c.startDNS(), Forward(apiServiceIP+":443", func() string { return apiAddress }))
}

// addressPool gives each pod the lowest free address that the last pod of its name did
// not have. So every pod returns at a new address, which was usually another pod's.
type addressPool struct {
	mutex          sync.Mutex
	isUsed         map[int]bool
	lastIndexByKey map[string]int
}

func (p *addressPool) allocateIndex(podKey string) (index int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isUsed == nil {
		p.isUsed, p.lastIndexByKey = map[int]bool{}, map[string]int{}
	}
	for index = 1; p.isUsed[index] || index == p.lastIndexByKey[podKey]; {
		index++
	}
	p.isUsed[index], p.lastIndexByKey[podKey] = true, index
	return index
}

func (p *addressPool) releaseIndex(index int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.isUsed, index)
}

// podNetwork is a network namespace, and its link to the cluster's.
type podNetwork struct{ name, ip string }

func createPodNetwork(index int) (podNetwork, error) {
	n := podNetwork{name: fmt.Sprintf("pod%d", index), ip: fmt.Sprintf("10.244.%d.%d", 1+index/250, 1+index%250)}
	outside := fmt.Sprintf("netns add %[1]s\nlink add %[1]s type veth peer name eth0 netns %[1]s\nlink set %[1]s up\nroute add %[2]s/32 dev %[1]s src %[3]s\n", n.name, n.ip, nodeIP)
	inside := fmt.Sprintf("link set lo up\naddress add %s/32 dev eth0\nlink set eth0 up\nroute add default via %s dev eth0 onlink\n", n.ip, nodeIP)
	if err := runCommand(outside, "ip", "-batch", "-"); err != nil {
		return n, err
	}
	return n, runCommand(inside, "ip", "-netns", n.name, "-batch", "-")
}

// disconnect makes the pod silent, as if its machine had lost power.
func (n podNetwork) disconnect() error { return runCommand("", "ip", "link", "set", n.name, "down") }

func (n podNetwork) remove() error {
	return runCommand(fmt.Sprintf("link delete %[1]s\nnetns delete %[1]s\n", n.name), "ip", "-batch", "-")
}

// runInside calls run on a thread in the namespace. The thread then ends, so run may change its other namespaces too.
func (n podNetwork) runInside(run func() error) error {
	file, err := os.Open(namespaceDirectory + "/" + n.name)
	if err != nil {
		return err
	}
	defer file.Close()
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := unix.Setns(int(file.Fd()), unix.CLONE_NEWNET)
		if err == nil {
			err = run()
		}
		result <- err
	}()
	return <-result
}

// proxyService sends each connection to a ready endpoint, and leaves open connections alone, as kube-proxy does.
func (c *Cluster) proxyService(added service) error {
	if added.Spec.ClusterIP == "None" || added.Spec.ClusterIP == apiServiceIP {
		return nil
	}
	for _, port := range added.Spec.Ports {
		err := Forward(net.JoinHostPort(added.Spec.ClusterIP, strconv.Itoa(port.Port)), func() string { return c.chooseEndpoint(added.Spec.ClusterIP, port.Name) })
		// The listeners of a deleted Service stay, and serve the next one that gets its address.
		if err != nil && !errors.Is(err, unix.EADDRINUSE) {
			return err
		}
	}
	return nil
}

func (c *Cluster) chooseEndpoint(clusterIP, portName string) string {
	var addresses []string
	for _, candidate := range c.services.listObjects(allNamespaces) {
		for _, slice := range c.listEndpointSlices(candidate) {
			for _, port := range slice.Ports {
				for _, endpoint := range slice.Endpoints {
					if candidate.Spec.ClusterIP == clusterIP && port.Name == portName && endpoint.Conditions.Ready {
						addresses = append(addresses, net.JoinHostPort(endpoint.Addresses[0], strconv.Itoa(port.Port)))
					}
				}
			}
		}
	}
	if len(addresses) == 0 {
		return ""
	}
	return addresses[rand.IntN(len(addresses))]
}

func (c *Cluster) listEndpointSlices(owner service) (owned []endpointSlice) {
	for _, slice := range c.endpointSlices.listObjects(owner.Namespace) {
		if slice.Labels["kubernetes.io/service-name"] == owner.Name {
			owned = append(owned, slice)
		}
	}
	return owned
}

// Forward relays each TCP connection to address to the target that chooseTarget then returns.
func Forward(address string, chooseTarget func() string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go relayConnection(client, chooseTarget())
		}
	}()
	return nil
}

func relayConnection(client net.Conn, target string) {
	defer client.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(client, server)
}
