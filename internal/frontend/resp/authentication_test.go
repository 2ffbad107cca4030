package resp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/security/auth"
)

var (
	readerCredential = auth.NewCredential("reader", auth.AccessRead, "secret-r")
	writerCredential = auth.NewCredential("writer", auth.AccessWrite, "secret-w")
)

func startSecuredFixture(t *testing.T, adjustments ...func(*Options)) *fixture {
	f := startFixture(t, defaultLimitBytes, append([]func(*Options){func(options *Options) {
		options.Authenticator = auth.NewAuthenticator(auth.AccessNone, readerCredential, writerCredential)
		options.AuthenticationTimeout = testTimeout
		options.AdoptNative = adoptWithEcho
	}}, adjustments...)...)
	f.node.Put("k", "v")
	return f
}

func TestEveryCommandNeedsCredential(t *testing.T) {
	f := startSecuredFixture(t)
	for name, definition := range commands {
		if slices.Contains([]string{"auth", "quit"}, name) {
			continue
		}
		client := f.connect()
		client.send(name + strings.Repeat(" 1", definition.minArguments))
		client.expect("-NOAUTH Authentication required. ...")
	}
	client := f.connect()
	client.send("NOPE", "HELLO 3", "HELLO 3 SETNAME a", "QUIT")
	client.expect("-NOAUTH ...", "-NOAUTH ...", "-NOAUTH ...", "+OK")
	client.expectEOF()
	if counts := f.node.GetCounts(); counts != (frontendtest.Counts{}) {
		t.Errorf("counts = %+v, expected that no request reaches the node", counts)
	}
}

func TestCredentialForms(t *testing.T) {
	f := startSecuredFixture(t)
	for line, expected := range map[string]string{
		"AUTH secret-w": "+OK", "AUTH writer secret-w": "+OK", "auth default secret-w": "+OK",
		"HELLO 3 AUTH writer secret-w": "{server lodestar ...}", "HELLO 2 SETNAME a AUTH default secret-w": "[server lodestar ...]",
	} {
		client := f.connect()
		client.send("GET k", line, "SET k v", "GET k")
		client.expect("-NOAUTH ...", expected, "+OK", "v")
	}
}

func TestWrongCredentialGrantsNothingAndIsNotEchoed(t *testing.T) {
	f := startSecuredFixture(t)
	for line, expected := range map[string]string{
		"AUTH secret-x": "-WRONGPASS ...", "AUTH default secret-x": "-WRONGPASS ...", "AUTH reader secret-w": "-WRONGPASS ...",
		"AUTH secret-w writer": "-WRONGPASS ...", "AUTH writer ": "-WRONGPASS ...", "HELLO 3 AUTH writer secret-x": "-WRONGPASS ...",
		"AUTH writer secret-w secret-x":                  "-ERR wrong number ...",
		"HELLO secret-w":                                 "-NOPROTO ...",
		"HELLO 3 AUTH writer secret-w secret-x":          "-ERR syntax error at argument 5, ...",
		"HELLO 3 AUTH writer secret-w SETNAME secret-\n": "-ERR client name ...",
		"secret-w": "-NOAUTH ...",
	} {
		client := f.connect()
		client.send(line, "GET k")
		if reply := client.readReply(); !matchPattern(reply, expected) || strings.Contains(reply, "secret") {
			t.Errorf("reply to %q = %q, expected %q without the secret", line, reply, expected)
		}
		client.expect("-NOAUTH ...")
	}
}

func TestReadOnlyCredential(t *testing.T) {
	client := startSecuredFixture(t).connect()
	client.send("AUTH secret-r", "SET k w", "DEL k", "LS.SET k w", "LS.DEL k", "GET k", "LS.GET k STRICT", "AUTH secret-x", "SET k w")
	client.expect("+OK", "-NOPERM User 'reader' has no permissions to run the 'set' command...", "-NOPERM ...", "-NOPERM ...", "-NOPERM ...",
		"v", "[v :1 fresh origin]", "-WRONGPASS ...", "-NOPERM ...")
	client.send("AUTH secret-w", "SET k w", "AUTH secret-r", "SET k x", "GET k", "LS.NATIVE 2")
	client.expect("+OK", "+OK", "+OK", "-NOPERM ...", "w", "+OK", "+read 2")
}

func TestChangedCredentialAppliesToOpenConnection(t *testing.T) {
	f := startSecuredFixture(t)
	writer, reader := f.connect(), f.connect()
	writer.send("AUTH secret-w", "SET k w")
	writer.expect("+OK", "+OK")
	reader.send("AUTH secret-r", "MULTI", "GET k")
	reader.expect("+OK", "+OK", "+QUEUED")

	f.server.options.Authenticator.SetCredentials([]auth.Credential{auth.NewCredential("writer", auth.AccessRead, "secret-w")})
	writer.send("SET k x", "GET k")
	writer.expect("-NOPERM ...", "w")
	reader.send("EXEC", "GET k")
	reader.expect("-NOAUTH ...revoked...")
	reader.expectEOF()
}

func TestInputLimitsBeforeAuthentication(t *testing.T) {
	f := startSecuredFixture(t)
	for input, expected := range map[string]string{
		"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$100000\r\n": "-NOAUTH ...at most 2048 bytes.",
		"*100000\r\n":                                       "-NOAUTH ...at most 2048 bytes.",
		strings.Repeat("a", 3000):                           "-NOAUTH ...at most 2048 bytes.",
		encodeCommand(makeKeys(500)...):                     "-NOAUTH ...at most 2048 bytes.",
		"*2\r\n$4\r\nAUTH\r\n$secret-w\r\n":                 "-ERR Protocol error: malformed command before authentication, expected AUTH [user] password",
		"\x16\x03\x01":                                      "-ERR Protocol error: ...",
		"POST / HTTP/1.1\r\n\r\nAUTH secret-w\r\nDEL k\r\n": "-ERR Protocol error: this port serves the Redis protocol...",
	} {
		client := f.connect()
		client.sendRaw(input)
		client.expect(expected)
		client.expectEOF()
	}
	client := f.connect()
	client.send(append(slices.Repeat([]string{"AUTH secret-x"}, maxUnauthenticatedCommands), "AUTH secret-w")...)
	client.expect(slices.Repeat([]string{"-WRONGPASS ..."}, maxUnauthenticatedCommands)...)
	client.expectEOF()

	// The limits end with authentication, also within one pipeline.
	client = f.connect()
	client.send("AUTH "+strings.Repeat("x", 1000), "AUTH secret-w", "SET k "+strings.Repeat("v", 100000), "STRLEN k")
	client.expect("-WRONGPASS ...", "+OK", "+OK", ":100000")
}

func TestAuthenticationTimeout(t *testing.T) {
	client := startSecuredFixture(t, func(options *Options) { options.AuthenticationTimeout = 20 * time.Millisecond }).connect()
	client.expectEOF()

	c := startSecuredFixture(t).server.NewHandler(new(memoryStream)).(soleConnection)
	defer c.closeStream()
	timer := c.authentication.timer
	if c.handleAuth([][]byte{[]byte("secret-r")}); timer.Stop() {
		t.Error("the timer is active after AUTH, expected it to be stopped")
	}
}

func TestMonitorCredentialReadsNoKey(t *testing.T) {
	client := startSecuredFixture(t, func(options *Options) {
		options.Authenticator = auth.NewAuthenticator(auth.AccessNone, auth.NewCredential("prometheus", auth.AccessMonitor, "secret-m"))
	}).connect()
	client.send("AUTH secret-m", "HELLO 3 AUTH prometheus secret-m", "GET k", "LS.NATIVE 2")
	client.expect("-NOPERM User 'prometheus' has monitor access...", "-NOPERM ...", "-NOAUTH ...", "-NOAUTH ...")
}
