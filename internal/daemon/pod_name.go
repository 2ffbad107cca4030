package daemon

import (
	"crypto/tls"
	"fmt"
	"regexp"
	"strings"
)

// podNamePattern matches the part of a Kubernetes DNS name that identifies one pod: POD.SERVICE.NAMESPACE.svc. A Service's name has one label fewer.
var podNamePattern = regexp.MustCompile(`^(?:[^.]+\.){3,}?svc(?:\.|$)`)

// areDifferentPods is false unless both hosts are names of pods.
func areDifferentPods(first, second string) bool {
	findPod := func(host string) string {
		return strings.TrimSuffix(podNamePattern.FindString(strings.ToLower(host)), ".")
	}
	firstPod, secondPod := findPod(first), findPod(second)
	return firstPod != "" && secondPod != "" && firstPod != secondPod
}

// checkServerName refuses a client that has dialed another pod, because it would attribute this process's versions to that one.
// Any other name is valid, also another node's host: go-redis and rueidis send the host of a rediss:// URL to every node.
func (c *Credentials) checkServerName(state tls.ConnectionState) error {
	if areDifferentPods(state.ServerName, c.host) {
		return fmt.Errorf("the client has dialed %s, which is another pod, as after a stale DNS record", state.ServerName)
	}
	return nil
}
