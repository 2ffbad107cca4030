package resp

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestGoRedis(t *testing.T) {
	for _, protocol := range []int{2, 3} {
		t.Run(fmt.Sprint("standalone/RESP", protocol), func(t *testing.T) {
			f := startFixture(t, defaultLimitBytes)
			f.node.SetInterceptor(interceptByKey)
			exerciseGoRedis(t, redis.NewClient(&redis.Options{Addr: f.address, Protocol: protocol}))
		})
		t.Run(fmt.Sprint("cluster/RESP", protocol), func(t *testing.T) {
			fixtures := startRegion(t)
			for _, f := range fixtures {
				f.node.SetInterceptor(interceptByKey)
			}
			// The slot of "foo" is 12182, and that of "bar" is 5061.
			fixtures[1].node.Put("foo", "second")
			fixtures[0].node.Put("bar", "first")
			client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{fixtures[0].address}, Protocol: protocol})
			expectResult(t, client.Get(t.Context(), "foo").Result, "second")
			expectResult(t, client.Get(t.Context(), "bar").Result, "first")
			expectResult(t, client.Do(t.Context(), "LS.GET", "foo").Result, "[second 1 fresh local]")
			exerciseGoRedis(t, client)
		})
	}
}

func expectResult[T any](t *testing.T, getResult func() (T, error), expected string) {
	t.Helper()
	if result, err := getResult(); err != nil || fmt.Sprint(result) != expected {
		t.Errorf("result = %v, error = %v, expected %s", result, err, expected)
	}
}

func exerciseGoRedis(t *testing.T, client redis.UniversalClient) {
	defer client.Close()
	ctx := t.Context()
	expectResult(t, client.Set(ctx, "price:{1}", "9\r\n\x00", 0).Result, "OK")
	expectResult(t, client.MGet(ctx, "price:{1}", "stock:{1}").Result, "[9\r\n\x00 <nil>]")
	expectResult(t, client.Del(ctx, "price:{1}").Result, "1")
	if err := client.Get(ctx, "price:{1}").Err(); !errors.Is(err, redis.Nil) {
		t.Errorf("error of an absent key = %v, expected redis.Nil", err)
	}
	if err := client.Get(ctx, "busy").Err(); !redis.HasErrorPrefix(err, "RETRYAFTER 40") {
		t.Errorf("error of a refused key = %v, expected RETRYAFTER", err)
	}
	if description := client.Command(ctx).Val()["ls.get"]; description == nil || description.FirstKeyPos != 1 || !description.ReadOnly {
		t.Errorf("description of ls.get = %+v, expected a read-only command with its key first", description)
	}
	pipeline, keys := client.Pipeline(), makeKeys(2000)
	var reads []*redis.StringCmd
	for _, key := range keys {
		pipeline.Set(ctx, key, key, 0)
		reads = append(reads, pipeline.Get(ctx, key))
	}
	if _, err := pipeline.Exec(ctx); err != nil {
		t.Fatal(err)
	}
	for index, key := range keys {
		expectResult(t, reads[index].Result, key)
	}
	transaction := client.TxPipeline()
	read := transaction.Get(ctx, keys[0])
	_, _ = transaction.Exec(ctx)
	expectResult(t, read.Result, keys[0])
}

func TestValkeyCLI(t *testing.T) {
	path, err := exec.LookPath("valkey-cli")
	if err != nil {
		t.Skip("valkey-cli is not on PATH")
	}
	host, port, _ := strings.Cut(startRegion(t)[0].address, ":")
	const script, replies = "SET foo bar\nGET foo\nEXISTS foo none\nLS.GET foo\nDEL foo\n", "OK\nbar\n1\nbar\n...\nfresh\nlocal\n1\n"
	for _, test := range []struct{ flags, input, expected string }{
		{"", script, replies},
		{"-c", script, replies},
		{"-3", script, replies},
		{"--pipe", "SET a 1\r\nSET b 2\r\n", "...errors: 0, replies: 2\n"},
	} {
		command := exec.CommandContext(t.Context(), path, append(strings.Fields(test.flags), "-h", host, "-p", port)...)
		command.Stdin = strings.NewReader(test.input)
		if output, err := command.CombinedOutput(); err != nil || !matchPattern(string(output), test.expected) {
			t.Errorf("valkey-cli %s: output = %q, error = %v, expected %q", test.flags, output, err, test.expected)
		}
	}
}
