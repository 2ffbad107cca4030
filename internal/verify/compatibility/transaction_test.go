package compatibility

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
)

func TestFailedTransactionShiftsNoLaterReply(t *testing.T) {
	variants := slices.DeleteFunc(listVariants([]string{"go-redis", "redis-py", "ioredis", "node-redis", "phpredis"}, profileDocumented), func(v variant) bool {
		return v.client == "phpredis" && v.Protocol != 2
	})
	runConcurrently(t, variants, func(t *testing.T, v variant) {
		server := startFaultyServer(t, false)
		server.node.Put("{k}a", "a")
		server.node.Put("{k}b", "b")
		server.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
			return frontendtest.Refuse(time.Second, "over budget"), string(request.Key) == "{k}busy"
		})
		client := startDriver(t, v, server.endpoint)
		client.expectReply(t, []string{"a", "b"}, "transaction", "get", "{k}a", "get", "{k}b")
		for _, commands := range [][]string{
			{"get", "{k}a", "get", "{k}busy"}, {"get", "{k}a", "set", "{k}b"}, {"set", "{k}b"}, {"get", "{k}a", "get", "{k}" + strings.Repeat("x", 2000)},
		} {
			if reply, err := client.call("transaction", commands...); err == nil {
				t.Errorf("transaction %.20q = %s, expected an error", commands, reply)
			}
			for _, expected := range []string{"a", "b", "a"} {
				if reply, err := client("get", "{k}"+expected); reply != expected {
					t.Fatalf("GET after transaction %.20q = %v with error %v, expected %q", commands, reply, err, expected)
				}
			}
		}
	})
}
