package resp

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// handleConfig reports the settings by which Redis tools size their output. As in Redis, an unknown name matches nothing.
func (c *connection) handleConfig(arguments [][]byte) []byte {
	if !isKeyword(arguments[0], "GET") || len(arguments) == 1 {
		return explainSubcommand("CONFIG", arguments[0], "GET name...; "+managementRemedy)
	}
	var words []string
	for _, setting := range [][2]string{
		{"appendonly", "no"}, {"save", ""}, {"databases", "1"}, {"cluster-databases", "1"},
		{"maxclients", fmt.Sprint(c.server.getMaxConnectionCount(c.stream.GetConn()))},
		{"slowlog-log-slower-than", fmt.Sprint(slowCommandThreshold.Microseconds())}, {"slowlog-max-len", fmt.Sprint(slowLogLength)},
	} {
		if slices.ContainsFunc(arguments[1:], func(pattern []byte) bool {
			isMatch, _ := path.Match(strings.ToLower(string(pattern[:min(len(pattern), maxUnsupportedNameBytes)])), setting[0]) // A malformed pattern matches nothing.
			return isMatch
		}) {
			words = append(words, setting[:]...)
		}
	}
	return appendBulks(c.protocol.appendMapHeader(nil, len(words)/2), words...)
}
