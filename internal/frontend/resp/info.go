package resp

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

func (c *connection) handleInfo(arguments [][]byte) []byte {
	server, member := c.server, c.server.options.Node.GetMember()
	isReady := 0
	if server.options.Node.IsReady() {
		isReady = 1
	}
	sections := []struct{ name, fields string }{
		{"Server", fmt.Sprintf("redis_version:%s\nserver_name:lodestar\nredis_mode:cluster\nprocess_id:%d\nuptime_in_seconds:%d\n",
			compatibleVersion, os.Getpid(), int(time.Since(server.startedAt).Seconds()))},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\n", server.connectionCount.Load(), server.getMaxConnectionCount(c.stream.GetConn()))},
		// A cold node serves by forwarding, so clients must never wait for loading to end.
		{"Persistence", "loading:0\n"},
		{"Replication", "role:master\nconnected_slaves:0\n"},
		{"Cluster", "cluster_enabled:1\n"},
		{"Lodestar", fmt.Sprintf("node:%s\nregion:%s\nready:%d\nbuffer_used_bytes:%d\nbuffer_limit_bytes:%d\n",
			removeLineBreaks(server.options.Node.GetIdentity()), removeLineBreaks(member.Region), isReady,
			server.options.BufferLimit.GetUsedBytes(), server.options.BufferLimit.GetLimitBytes())},
	}
	isRequested := func(name string) bool {
		return slices.ContainsFunc(arguments, func(argument []byte) bool { return isKeyword(argument, name) })
	}
	includesAll := len(arguments) == 0 || isRequested("all") || isRequested("default") || isRequested("everything")
	var texts []string
	for _, section := range sections {
		if includesAll || isRequested(section.name) {
			texts = append(texts, "# "+section.name+"\n"+section.fields)
		}
	}
	return c.protocol.appendText(nil, []byte(strings.ReplaceAll(strings.Join(texts, "\n"), "\n", "\r\n")))
}

var removeLineBreaks = strings.NewReplacer("\r", " ", "\n", " ").Replace
