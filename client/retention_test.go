package client

import (
	"strings"
	"testing"
	"testing/synctest"
	"weak"

	"example.com/lodestar/internal/frontend/frontendtest"
)

func TestPoolsKeepNoReturnedValue(t *testing.T) {
	for name, read := range map[string]func(t *testing.T, client *Client, key string, handle func([]byte)){
		"Get": func(t *testing.T, client *Client, key string, handle func([]byte)) {
			result, err := client.Get(t.Context(), key)
			if err != nil {
				t.Fatal(err)
			}
			handle(result.Value)
		},
		"StartMGet": func(t *testing.T, client *Client, key string, handle func([]byte)) {
			done := make(chan struct{})
			client.StartMGet(t.Context(), []string{key}, func(results []KeyResult) {
				handle(results[0].Value)
				close(done)
			})
			<-done
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			fleet := startFleet(t, 1, 1)
			key := fleet.putKey("price", fleet.nodes[0], strings.Repeat("x", maxPooledValueBytes))
			var values []weak.Pointer[byte]
			read(t, fleet.connectClient(Options{}), key, func(value []byte) { values = append(values, weak.Make(&value[0])) })
			synctest.Wait()
			frontendtest.RequireUnreachable(t, "value of "+name, values...)
		})
	}
}
