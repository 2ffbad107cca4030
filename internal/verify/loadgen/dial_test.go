package loadgen

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/history"
)

func TestConnectionThatADNSNameLeadsToAnotherNodeIsClosed(t *testing.T) {
	var identity atomic.Value
	address := listenForCommands(t, func([]string) string {
		text := fmt.Sprintf("# Lodestar\r\nnode:%s\r\n", identity.Load())
		return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text)
	})
	node := history.Node{Name: "node", Region: "r0", Addr: strings.Replace(address, "127.0.0.1", "localhost", 1)}
	options := testOptions
	options.Timeout, options.Nodes = time.Minute, []history.Node{node}
	region := startGenerator(t, options, &fakeFleet{}).findRegion(node.Region)
	for _, reported := range []string{"first@a:1", "second@b:1", "first"} {
		identity.Store(reported)
		conn, err := region.dialNode(t.Context(), node)
		if err == nil {
			_ = conn.Close()
		}
		if (err == nil) != strings.HasPrefix(reported, "first") {
			t.Errorf("error = %v for %s, expected one only for the second node", err, reported)
		}
	}
}
