package resp

import (
	"bufio"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/security/auth"
)

func startToolsFixture(t *testing.T) *fixture {
	return startSecuredFixture(t, func(options *Options) {
		options.Authenticator = auth.NewAuthenticator(auth.AccessNone, readerCredential, writerCredential, auth.NewCredential("root", auth.AccessAdmin, "secret-a"))
		options.GetStatistics = func() frontend.Statistics {
			return frontend.Statistics{EntryCount: 42, EntryBytes: 3 << 30, HitCount: 7, MissCount: 5}
		}
	})
}

func (f *fixture) connectAs(secret string) *testClient {
	f.t.Helper()
	client := f.connect()
	client.send("AUTH " + secret)
	client.expect("+OK")
	return client
}

func TestKeyCommandsOfTools(t *testing.T) {
	t.Parallel()
	f := startToolsFixture(t)
	f.node.Put("miss", "m")
	f.node.Evict("miss")
	reader, writer := f.connectAs("secret-r"), f.connectAs("secret-w")
	reader.send("TYPE k", "TYPE miss", "TYPE none", "TTL k", "TTL none", "UNLINK k", "MULTI", "TTL k", "TYPE k", "EXEC")
	reader.expect("+string", "+string", "+none", ":-1", ":-2", "-NOPERM ...'unlink'...", "+OK", "+QUEUED", "+QUEUED", "[:-1 +string]")
	writer.send("UNLINK k none", "TYPE k")
	writer.expect(":1", "+none")
}

func TestStatisticsAndSettings(t *testing.T) {
	t.Parallel()
	client := startToolsFixture(t).connectAs("secret-r")
	client.send("DBSIZE", "INFO keyspace", "INFO stats", "CONFIG GET DataBases nope", "CONFIG GET slowlog-*", "CONFIG GET [", "CONFIG SET save 1", "CONFIG GET")
	client.expect(":42", "# Keyspace\r\ndb0:keys=42,expires=0,avg_ttl=0\r\n",
		"# Stats\r\ntotal_connections_received:1\r\ntotal_commands_processed:3\r\nkeyspace_hits:7\r\nkeyspace_misses:5\r\n",
		"[databases 1]", "[slowlog-log-slower-than 100000 slowlog-max-len 128]", "[]", "-ERR unknown subcommand ...config file...", "-ERR unknown subcommand ...")
}

func TestClientListShowsOnlyOwnUser(t *testing.T) {
	t.Parallel()
	f := startToolsFixture(t)
	reader, writer, admin := f.connectAs("secret-r"), f.connectAs("secret-w"), f.connectAs("secret-a")
	writer.send("HELLO 3 SETNAME checkout")
	writer.expect("{...}")
	describe := func(id int, client *testClient, name, user string, protocol int) string {
		return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s age=... user=%s resp=%d\n", id, client.socket.LocalAddr(), f.address, name, user, protocol)
	}
	readerLine, writerLine, adminLine := describe(1, reader, "", "reader", 2), describe(2, writer, "checkout", "writer", 3), describe(3, admin, "", "root", 2)
	admin.send("CLIENT LIST", "CLIENT LIST ID 2 99", "CLIENT LIST TYPE pubsub", "CLIENT LIST ID x", "CLIENT LIST TYPE nope", "CLIENT INFO")
	admin.expect(readerLine+writerLine+adminLine, writerLine, "", "-ERR client ID is 'x'...", "-ERR syntax error...", adminLine)
	reader.send("CLIENT LIST TYPE normal", "CLIENT LIST ID 2 3")
	if list := reader.readReply(); !matchPattern(list, readerLine) || strings.Count(list, "\n") != 1 {
		t.Errorf("the reader's list = %q, expected only its own connection", list)
	}
	reader.expect("")
	_ = writer.socket.Close()
	waitUntil(t, "the closed connection has left the list", func() bool {
		admin.send("CLIENT LIST ID 2")
		return admin.readReply() == ""
	})
}

// runSlowCommands holds the requests of commandLines past the threshold, and reads their replies.
func (f *fixture) runSlowCommands(client *testClient, requestCount int, commandLines ...string) {
	f.node.SetHolding(true)
	client.send(commandLines...)
	held := f.node.TakeHeld(f.t, requestCount)
	time.Sleep(slowCommandThreshold)
	f.node.SetHolding(false)
	f.node.Complete(held...)
	for range commandLines {
		client.readReply()
	}
}

func TestSlowLogHasKeysOfOwnUserAndNoValues(t *testing.T) {
	t.Parallel()
	f := startToolsFixture(t)
	reader, writer, admin := f.connectAs("secret-r"), f.connectAs("secret-w"), f.connectAs("secret-a")
	longKey := strings.Repeat("x", maxSlowKeyBytes)
	f.runSlowCommands(writer, 1, "SET card 4111")
	f.runSlowCommands(reader, 6, "LS.MGETSTRICT "+longKey+"yy b c d e f")
	writeEntry := fmt.Sprintf("[:0 :... :... [SET card] %s ]", writer.socket.LocalAddr())
	readEntry := fmt.Sprintf("[:1 :... :... [LS.MGETSTRICT %s... (2 more bytes) b c d ... (2 more arguments)] %s ]", longKey, reader.socket.LocalAddr())

	admin.send("SLOWLOG GET", "SLOWLOG GET 0", "SLOWLOG GET -2", "SLOWLOG NOPE", "SLOWLOG GET 1")
	admin.expect("["+readEntry+" "+writeEntry+"]", "[]", "-ERR count is '-2'...", "-ERR unknown subcommand...")
	var id, unixSeconds, microseconds int64
	if _, err := fmt.Sscanf(admin.readReply(), "[[:%d :%d :%d", &id, &unixSeconds, &microseconds); err != nil ||
		microseconds < slowCommandThreshold.Microseconds() || time.Since(time.Unix(unixSeconds, 0)).Abs() > testTimeout {
		t.Errorf("time = %d, duration = %d µs, error = %v, expected now and at least the threshold", unixSeconds, microseconds, err)
	}
	reader.send("GET k", "SLOWLOG LEN", "SLOWLOG GET -1", "SLOWLOG RESET")
	reader.expect("v", ":1", "["+readEntry+"]", "-NOPERM ...")
	writer.send("SLOWLOG GET", "SLOWLOG RESET", "SLOWLOG LEN")
	writer.expect("["+writeEntry+"]", "+OK", ":0")
	admin.send("SLOWLOG LEN")
	admin.expect(":1")
}

func TestSlowLogKeepsNewestEntries(t *testing.T) {
	t.Parallel()
	f := startToolsFixture(t)
	client := f.connectAs("secret-r")
	var commandLines []string
	for index := range slowLogLength + 2 {
		commandLines = append(commandLines, fmt.Sprintf("LS.GET k%d STRICT", index))
	}
	f.runSlowCommands(client, len(commandLines), commandLines...)
	client.send("SLOWLOG LEN", "SLOWLOG GET -1")
	client.expect(":128", "[[:129 ...[LS.GET k129]... [:2 :... [LS.GET k2] "+client.socket.LocalAddr().String()+" ]]")
}

func TestValkeyCLIStat(t *testing.T) {
	t.Parallel()
	path, err := exec.LookPath("valkey-cli")
	if err != nil {
		t.Skip("valkey-cli is not on PATH")
	}
	host, port, _ := strings.Cut(startToolsFixture(t).address, ":")
	flags := []string{"-h", host, "-p", port, "-a", "secret-r", "--no-auth-warning"}
	output, _ := exec.CommandContext(t.Context(), path, append(flags, "--bigkeys")...).CombinedOutput() // It exits with 1.
	if !strings.Contains(string(output), "find large values, at the origin") {
		t.Errorf("--bigkeys printed %q, expected the remedy of SCAN", output)
	}

	command := exec.CommandContext(t.Context(), "stdbuf", slices.Concat([]string{"-oL", path, "--stat"}, flags)...)
	stdout, err := command.StdoutPipe()
	command.Stderr = command.Stdout
	if err != nil || command.Start() != nil {
		t.Fatalf("cannot start %v: %v", command, err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	lines := bufio.NewScanner(stdout)
	for _, pattern := range []string{"------- data ...", "keys mem clients blocked requests connections", "42 3.0...G ... 0 ... (+0) 2"} {
		if lines.Scan(); !matchPattern(strings.Join(strings.Fields(lines.Text()), " "), pattern) {
			t.Fatalf("line of --stat = %q, expected %q", lines.Text(), pattern)
		}
	}
}
