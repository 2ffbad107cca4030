package resp

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/status"
)

func (c *connection) handleInfo(arguments [][]byte) []byte {
	server, member := c.server, c.server.options.Node.GetMember()
	isReady := 0
	if server.options.Node.IsReady() {
		isReady = 1
	}
	statistics := server.options.GetStatistics()
	sections := []struct{ name, fields string }{
		{"Server", fmt.Sprintf("redis_version:%s\nserver_name:lodestar\nredis_mode:cluster\nprocess_id:%d\nuptime_in_seconds:%d\n",
			compatibleVersion, os.Getpid(), int(time.Since(server.startedAt).Seconds()))},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\nblocked_clients:0\n", server.connectionCount.Load(), server.getMaxConnectionCount(c.stream.GetConn()))},
		{"Memory", fmt.Sprintf("used_memory:%d\n", statistics.EntryBytes+server.options.BufferLimit.GetUsedBytes())},
		// A cold node serves by forwarding, so clients must never wait for loading to end.
		{"Persistence", "loading:0\nrdb_bgsave_in_progress:0\naof_rewrite_in_progress:0\n"},
		{"Stats", fmt.Sprintf("total_connections_received:%d\ntotal_commands_processed:%d\nkeyspace_hits:%d\nkeyspace_misses:%d\n",
			server.lastConnectionID.Load(), int(status.ReadMetric(server.commandCounter))+c.loop.commandCount, statistics.HitCount, statistics.MissCount)},
		{"Replication", "role:master\nconnected_slaves:0\n"},
		{"Cluster", "cluster_enabled:1\n"},
		{"Keyspace", fmt.Sprintf("db0:keys=%d,expires=0,avg_ttl=0\n", statistics.EntryCount)},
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
	return c.protocol.encodeText([]byte(strings.ReplaceAll(strings.Join(texts, "\n"), "\n", "\r\n")))
}

// handleDBSize counts what this process holds, as a node of Redis Cluster does.
func (c *connection) handleDBSize([][]byte) []byte {
	return appendInteger(nil, int(c.server.options.GetStatistics().EntryCount))
}

var removeLineBreaks = strings.NewReplacer("\r", " ", "\n", " ").Replace
