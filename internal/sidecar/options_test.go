package sidecar

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestFlagsAreChecked(t *testing.T) {
	const sockets = "--resp-address /run/resp --http-address /run/http "
	for flags, expected := range map[string]string{
		"":                                      "",
		sockets + "--password-file p":           "",
		"--password-file p --trust-local-users": "",
		"--password-file p --local-password-file l":  "",
		"--resp-address [::1]:1 --socket-mode 660":   "",
		"--password-file p":                          "any local user could use the credential",
		"--password-file p --resp-address /run/resp": "any local user could use the credential",
		"--resp-address 0.0.0.0:7380":                "expected a loopback",
		"--resp-address :7380":                       "expected a loopback",
		"--http-address 127.0.0.1:0":                 "expected a loopback",
		"--http-address relative.sock":               "absolute path",
		"--http-address 127.0.0.1:7380":              "expected two addresses",
		"--socket-mode 1777":                         "octal permissions",
		"--memory 31MiB":                             "at least 32 MiB",
		"--request-timeout 1ms":                      "--request-timeout is 1ms",
		"--addrs gateway":                            "expected HOST:PORT",
		"--username app":                             "--password-file is missing",
	} {
		var options Options
		_, err := kong.Must(&options, kong.Vars{"hostname": "host"}).Parse(strings.Fields("--addrs gateway:7400 --region r0 " + flags))
		if err == nil {
			err = options.check()
		}
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected %q", flags, err, expected)
		}
	}
}

func TestAddressStaysLockedAfterItsListenerHasClosed(t *testing.T) {
	probe, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_ = probe.Close()
	for _, address := range []Address{Address(probe.Addr().String()), Address(filepath.Join(t.TempDir(), "s"))} {
		listener, lock, err := address.listen(0o600)
		if err != nil {
			t.Fatal(err)
		}
		_ = listener.Close()
		if _, _, err := address.listen(0o600); err == nil {
			t.Fatalf("%s was bound again, expected the lock to prevent that", address)
		}
		_ = lock.Close()
		if listener, lock, err = address.listen(0o600); err != nil {
			t.Fatal(err)
		}
		_, _ = listener.Close(), lock.Close()
	}
}

func TestOtherFileAtASocketsPathIsKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	if err := os.WriteFile(path, []byte("data"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, _, err := Address(path).listen(0o600)
	if content, _ := os.ReadFile(path); err == nil || string(content) != "data" {
		t.Errorf("error = %v and content = %q, expected an error and the file unchanged", err, content)
	}
}
