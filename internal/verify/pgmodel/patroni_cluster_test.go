package pgmodel

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/verify/localcluster"
)

const (
	// patroniPostgresVersion is the newest that Patroni 3.0 of Debian 12 supports.
	patroniPostgresVersion = 15
	patroniNodeCount       = 3
	patroniQueryTimeout    = 2 * time.Second
)

// partitionProxy relays TCP connections. While cutCount is positive it holds their bytes back, and closes none.
type partitionProxy struct {
	address  string
	cutCount atomic.Int32
}

func startPartitionProxy(t *testing.T, targetPort int) *partitionProxy {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", loopbackHost+":0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	p := &partitionProxy{address: listener.Addr().String()}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go p.relayConnection(t.Context(), client, formatLoopbackAddress(targetPort))
		}
	}()
	return p
}

func (p *partitionProxy) relayConnection(ctx context.Context, client net.Conn, target string) {
	defer client.Close()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	l := &link{proxy: new(proxy)}
	l.ctx, l.disconnect = context.WithCancel(ctx)
	go l.forwardBytes(server, client, &p.cutCount)
	go l.forwardBytes(client, server, &p.cutCount)
	<-l.ctx.Done()
}

func cutProxies(proxies ...*partitionProxy) (heal func()) {
	addCuts := func(delta int32) {
		for _, p := range proxies {
			p.cutCount.Add(delta)
		}
	}
	addCuts(1)
	return func() { addCuts(-1) }
}

func formatLoopbackAddress(port int) string { return fmt.Sprint(loopbackHost, ":", port) }

// patroniNode is one Patroni process and its server. The test's own connections bypass the proxies.
type patroniNode struct {
	name, directory              string
	port                         int
	toEtcd, fromPeers, fromFleet *partitionProxy
	process                      *exec.Cmd
}

type patroniCluster struct {
	t         *testing.T
	directory string
	// credential is nil unless this process is root, as which PostgreSQL does not run.
	credential *syscall.Credential
	nodes      []*patroniNode
}

func startPatroniCluster(t *testing.T, directory string, usesSlots bool) *patroniCluster {
	installation, err := postgrestest.FindVersion(patroniPostgresVersion)
	_, patroniErr := exec.LookPath("patroni")
	_, etcdErr := exec.LookPath("etcd")
	if err := errors.Join(err, patroniErr, etcdErr); err != nil {
		t.Skip(err)
	}
	c := &patroniCluster{t: t, directory: filepath.Join(directory, "patroni")}
	requireNoError(t, errors.Join(os.Chmod(directory, 0o755), os.Mkdir(c.directory, 0o700))) //nolint:gosec // The servers' user must enter it.
	if os.Getuid() == 0 {
		account, err := user.Lookup("nobody")
		requireNoError(t, err)
		userID, _ := strconv.Atoi(account.Uid) // Both are decimal on Unix.
		groupID, _ := strconv.Atoi(account.Gid)
		c.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
		requireNoError(t, os.Chown(c.directory, userID, groupID))
	}
	ports, releasePorts, err := localcluster.ReservePorts(2+2*patroniNodeCount, c.directory)
	requireNoError(t, err)
	t.Cleanup(releasePorts)
	clientURL, peerURL := "http://"+formatLoopbackAddress(ports[0]), "http://"+formatLoopbackAddress(ports[1])
	c.startProgram("etcd", "etcd", "--data-dir=etcd", "--enable-v2", "--listen-client-urls="+clientURL, "--advertise-client-urls="+clientURL,
		"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL, "--initial-cluster=default="+peerURL)
	for index := range patroniNodeCount {
		node := &patroniNode{name: fmt.Sprint("db", index), port: ports[2+2*index], toEtcd: startPartitionProxy(t, ports[0])}
		node.directory, node.fromPeers, node.fromFleet = filepath.Join(c.directory, node.name), startPartitionProxy(t, node.port), startPartitionProxy(t, node.port)
		c.writeNodeConfig(node, formatLoopbackAddress(ports[3+2*index]), filepath.Dir(installation.GetProgramPath("initdb")), usesSlots)
		c.nodes = append(c.nodes, node)
		t.Cleanup(func() { c.stopServer(node) })
		c.startNode(node)
	}
	c.waitForStandbys()
	return c
}

// writeNodeConfig writes JSON, which is YAML too. There is no watchdog, so nothing stops the server of a paused Patroni.
func (c *patroniCluster) writeNodeConfig(node *patroniNode, apiAddress, programDirectory string, usesSlots bool) {
	type table = map[string]any
	content, err := json.Marshal(table{
		"scope": "shop", "name": node.name, "watchdog": table{"mode": "off"},
		"restapi": table{"listen": apiAddress, "connect_address": apiAddress},
		"etcd":    table{"hosts": []string{node.toEtcd.address}, "use_proxies": true},
		"bootstrap": table{
			"initdb": []any{table{"encoding": "UTF8"}, table{"locale": "C"}, table{"auth": "trust"}, "data-checksums", "no-sync"},
			"dcs": table{
				"ttl": 10, "loop_wait": 1, "retry_timeout": 3, "ignore_slots": []table{{"name": "lodestar", "type": "logical"}},
				"postgresql": table{"use_pg_rewind": true, "use_slots": usesSlots, "parameters": table{"wal_level": "logical", "wal_keep_size": "512MB", "max_slot_wal_keep_size": "1GB"}},
			},
		},
		"postgresql": table{
			"listen": formatLoopbackAddress(node.port), "connect_address": node.fromPeers.address, "data_dir": node.directory, "bin_dir": programDirectory, "pgpass": node.directory + ".pgpass",
			"authentication": table{"superuser": table{"username": "postgres"}, "replication": table{"username": "replicator"}},
			"basebackup":     table{"checkpoint": "fast"},
			"parameters":     table{"unix_socket_directories": "", "fsync": "off", "shared_buffers": "16MB", "wal_retrieve_retry_interval": "200ms"},
		},
	})
	requireNoError(c.t, errors.Join(err, os.WriteFile(node.directory+".yml", content, 0o644))) //nolint:gosec // The servers' user must read it.
}

func (c *patroniCluster) startProgram(logName, program string, arguments ...string) *exec.Cmd {
	output, err := os.OpenFile(filepath.Join(c.directory, logName+".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	requireNoError(c.t, err)
	defer output.Close()
	command := exec.CommandContext(c.t.Context(), program, arguments...)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = c.directory, output, output, &syscall.SysProcAttr{Credential: c.credential, Setpgid: true}
	command.Env = []string{"PATH=/usr/bin:/bin", "HOME=" + c.directory}
	requireNoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // The context kills it.
	return command
}

func (c *patroniCluster) startNode(node *patroniNode) {
	node.process = c.startProgram(node.name, "patroni", node.directory+".yml")
}

func (c *patroniCluster) signalPatroni(node *patroniNode, signal syscall.Signal) {
	requireNoError(c.t, node.process.Process.Signal(signal))
}

// stopServer ends the server of node as a crash does, if it runs.
func (c *patroniCluster) stopServer(node *patroniNode) {
	path := filepath.Join(node.directory, "postmaster.pid")
	content, _ := os.ReadFile(path) // A stopped server has none.
	firstLine, _, _ := strings.Cut(string(content), "\n")
	if processID, err := strconv.Atoi(firstLine); err == nil && processID > 0 && syscall.Kill(processID, syscall.SIGQUIT) == nil {
		c.waitUntil(node.name+" has stopped", func() bool {
			_, err := os.Stat(path)
			return err != nil
		})
	}
}

func (c *patroniCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(recoveryTimeout); !condition(); time.Sleep(retryInterval) {
		if time.Now().After(deadline) {
			c.t.Fatalf("not within %v: %s", recoveryTimeout, description)
		}
	}
}

func (n *patroniNode) getURL() string {
	return "postgres://postgres@" + formatLoopbackAddress(n.port) + "/postgres?sslmode=disable"
}

func (n *patroniNode) runQuery(ctx context.Context, statements string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, patroniQueryTimeout)
	defer cancel()
	conn, err := pgconn.Connect(ctx, n.getURL())
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	return queryText(ctx, conn, statements)
}

// findPrimary returns the server that takes writes on the latest timeline, or nil.
func (c *patroniCluster) findPrimary() (primary *patroniNode) {
	var latestTimeline string
	for _, node := range c.nodes {
		if timeline, err := node.runQuery(c.t.Context(), timelineQuery); err == nil && timeline > latestTimeline {
			primary, latestTimeline = node, timeline
		}
	}
	return primary
}

// waitForStandbys returns the primary once every other node streams from it.
func (c *patroniCluster) waitForStandbys() (primary *patroniNode) {
	c.t.Helper()
	c.waitUntil("every standby streams", func() bool {
		if primary = c.findPrimary(); primary == nil {
			return false
		}
		count, _ := primary.runQuery(c.t.Context(), "SELECT count(DISTINCT application_name) FROM pg_stat_replication WHERE state = 'streaming' AND application_name ^@ 'db'")
		return count == strconv.Itoa(patroniNodeCount-1)
	})
	return primary
}

func (c *patroniCluster) waitForSuccessor(former *patroniNode) {
	c.t.Helper()
	c.waitUntil("a standby is promoted", func() bool {
		primary := c.findPrimary()
		return primary != nil && primary != former
	})
}

func (c *patroniCluster) listOthers(node *patroniNode) (others []*patroniNode) {
	for _, other := range c.nodes {
		if other != node {
			others = append(others, other)
		}
	}
	return others
}
