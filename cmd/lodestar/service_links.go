package main

import (
	"os"
	"regexp"
)

// serviceLinkPattern matches a variable that Kubernetes sets for a Service, such as LODESTAR_RPC_PORT=tcp://10.96.0.7:7402 for lodestar-rpc.
var serviceLinkPattern = regexp.MustCompile(`^(LODESTAR_\w*PORT)=(?:tcp|udp|sctp)://`)

// unsetServiceLinks keeps those variables from being taken for the values of flags.
func unsetServiceLinks() {
	for _, variable := range os.Environ() {
		if match := serviceLinkPattern.FindStringSubmatch(variable); match != nil {
			_ = os.Unsetenv(match[1]) // The name is valid.
		}
	}
}
