package compatibility

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"example.com/lodestar/internal/keyspace"
)

func TestCommands(t *testing.T) {
	runOnEachFleet(t, func(t *testing.T, f *fleet) {
		for _, v := range append(listVariants(allClients, profileDefault), listVariants(libraries, profileDocumented)...) {
			t.Run(v.String(), func(t *testing.T) {
				t.Parallel()
				checkCommands(t, v, startDriver(t, v, f.writer))
			})
		}
	})
}

// checkCommands reads a key only through the node that wrote it, or with MINVERSION or STRICT, so no reply may be old.
func checkCommands(t *testing.T, v variant, client driver) {
	makeKey := func(index int) string { return fmt.Sprintf("test:%v:%d", v, index) }
	const value = "19.99 €\r\n\x00\""
	client.expectReply(t, nil, "get", makeKey(0))
	client.expectReply(t, "OK", "set", makeKey(0), value)
	client.expectReply(t, value, "get", makeKey(0))
	largestValue := strings.Repeat("v", keyspace.MaxValueBytes)
	client.expectReply(t, "OK", "set", makeKey(0), largestValue)
	client.expectReply(t, largestValue, "get", makeKey(0))
	client.callUntilAnswered(t, "del", makeKey(0))
	client.expectReply(t, nil, "get", makeKey(0))

	client.expectError(t, []string{"keys do not expire"}, "setWithExpiry", makeKey(1), value)
	if reply := client.callUntilAnswered(t, "raw", "LS.GET", makeKey(1), "STRICT"); !strings.HasPrefix(reply, `[null,0,"fresh",`) {
		t.Errorf("LS.GET after a rejected SET = %s, expected an absent key", reply)
	}

	var keys, taggedKeys []string
	for index := range 12 {
		key := makeKey(2 + index)
		keys, taggedKeys = append(keys, key), append(taggedKeys, "{tag}"+key)
		version := client.callUntilAnswered(t, "raw", "LS.SET", key, key)
		reply := client.callUntilAnswered(t, "raw", "LS.GET", key, "MINVERSION", version)
		if !strings.HasPrefix(reply, fmt.Sprintf("[%q,", key)) || !strings.Contains(reply, `,"fresh",`) {
			t.Fatalf("LS.GET %s MINVERSION %s = %s, expected the written value", key, version, reply)
		}
	}
	client.expectReply(t, taggedKeys, "pipeline", taggedKeys...)
	// The keys span slots and nodes. Until a write is 2 s old, another node may return the key as absent.
	expected := strings.TrimSuffix(encodeJSON(keys), "]") + ",null]"
	waitUntil(t, func() error {
		if reply := client.callUntilAnswered(t, "mget", append(keys, "none")...); reply != expected {
			return fmt.Errorf("mget = %s, expected %s", reply, expected)
		}
		return nil
	})

	// valkey-cli learns routes only from MOVED, and ioredis does not know the key of LS.GET.
	if !v.IsCluster || v.client == "valkey-cli" || v.client == "ioredis" {
		return
	}
	waitUntil(t, func() error {
		localCount := 0
		for _, key := range keys {
			localCount += strings.Count(client.callUntilAnswered(t, "raw", "LS.GET", key), `"local"`)
		}
		if localCount < len(keys) {
			return fmt.Errorf("%d of %d reads were local, expected that each goes to its owner", localCount, len(keys))
		}
		return nil
	})
}

func TestValkeyBenchmark(t *testing.T) {
	runOnEachFleet(t, func(t *testing.T, f *fleet) {
		for _, v := range listVariants([]string{"valkey-benchmark"}, profileDefault) {
			t.Run(v.String(), func(t *testing.T) { checkValkeyBenchmark(t, v, f.writer, "test") })
		}
	})
}

// checkValkeyBenchmark relies on its exit status, which is 1 after any error reply.
func checkValkeyBenchmark(t *testing.T, v variant, target endpoint, value string) {
	flags := append(getValkeyFlags(v, target), "-c", "6", "-n", "240", "-P", "4", "--csv")
	if v.IsCluster {
		flags = append(flags, "--cluster")
	}
	key := "benchmark:" + v.String()
	for _, arguments := range [][]string{{"-t", "ping,set,get", "-r", "50"}, {"SET", key, value}, {"LS.MGET", key, "price:{1}"}} {
		waitUntil(t, func() error {
			output, err := exec.CommandContext(t.Context(), findProgram(t, "valkey-benchmark"), append(flags, arguments...)...).CombinedOutput()
			if err != nil || !strings.Contains(string(output), `"rps"`) {
				return fmt.Errorf("valkey-benchmark %q: error = %w, output:\n%s", arguments, err, output)
			}
			return nil
		})
	}
	reader := startGoRedis(t, variant{Protocol: 3, Profile: profileDocumented}, target)
	if reply := reader.callUntilAnswered(t, "raw", "LS.GET", key, "STRICT"); !strings.HasPrefix(reply, fmt.Sprintf("[%q,", value)) {
		t.Errorf("LS.GET %s = %s, expected %q", key, reply, value)
	}
}
