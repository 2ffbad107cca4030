package compatibility

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/testsize"
)

const localPassword = "password-of-the-sidecar"

// sidecarFixture is a secured fleet of two shards with a gateway, and the files of a sidecar.
type sidecarFixture struct {
	*localcluster.Fleet
	t         *testing.T
	directory string
}

func startSidecarFixture(t *testing.T) *sidecarFixture {
	testsize.SkipIfShort(t)
	t.Parallel()
	config := localcluster.NewConfig()
	config.Regions, config.Shards, config.GatewaysPerRegion, config.Items, config.BasePort, config.SecureClients = 1, 2, 1, 100, 0, true
	started, err := localcluster.Start(t.Context(), localcluster.Options{Config: config, Directory: t.TempDir(), Executable: executable})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(started.CheckUnexpectedExits(), started.Close())) })
	secrets := started.GetSettings().GetSecrets()
	requireNoError(t, secrets.AddCredential(auth.NewCredential("reader", auth.AccessRead, readerPassword)))
	requireNoError(t, secrets.AddCredential(auth.NewCredential("writer", auth.AccessWrite, writerPassword)))
	// The path of a socket has at most 107 bytes.
	directory, err := os.MkdirTemp("", "sidecar") //nolint:usetesting // t.TempDir includes the test's name.
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	return &sidecarFixture{started, t, directory}
}

func (f *sidecarFixture) writeFile(name, content string) string {
	path := filepath.Join(f.directory, name)
	requireNoError(f.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// startSidecar returns a ready sidecar with the writer's credential. Its HTTP address is a port or a path.
func (f *sidecarFixture) startSidecar(respAddress, httpAddress string, flags ...string) *localcluster.Process {
	network := map[bool]string{false: "tcp", true: "unix"}[filepath.IsAbs(httpAddress)]
	sidecar := &localcluster.Process{
		Name: "sidecar", RESPAddr: respAddress, HTTPAddr: "localhost", LogFile: filepath.Join(f.directory, "log"),
		HTTPClient: &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, httpAddress)
		}}},
		Argv: append([]string{
			executable, "sidecar", "--name", "app", "--region", "r0", "--addrs", f.GetProcesses(pki.RoleGateway)[0].RESPAddr,
			"--ca-file", f.GetSettings().GetSecrets().GetTrustPath(), "--password-file", f.writeFile("password", "\ufeff"+writerPassword+"\r\n"),
			"--resp-address", respAddress, "--http-address", httpAddress,
		}, flags...),
	}
	requireNoError(f.t, sidecar.Start())
	f.t.Cleanup(func() {
		requireNoError(f.t, errors.Join(sidecar.CheckUnexpectedExit(), sidecar.Stop(context.Background())))
	})
	waitUntil(f.t, func() error { return sidecar.CheckReady(f.t.Context()) })
	return sidecar
}

// sendRequest returns the status and the body of the reply. header has names and values.
func (f *sidecarFixture) sendRequest(sidecar *localcluster.Process, method, url string, header ...string) string {
	request, err := http.NewRequestWithContext(f.t.Context(), method, url, strings.NewReader(map[string]string{http.MethodPut: "value"}[method]))
	requireNoError(f.t, err)
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := sidecar.HTTPClient.Do(request)
	requireNoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(f.t, err)
	return strconv.Itoa(response.StatusCode) + " " + string(body)
}

func expectPrefix(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.HasPrefix(text, expected) {
		t.Errorf("got %q, expected the prefix %q", text, expected)
	}
}

func TestStockClientsThroughASidecarsPorts(t *testing.T) {
	f := startSidecarFixture(t)
	ports, release, err := localcluster.ReservePorts(2, f.directory)
	requireNoError(t, err)
	t.Cleanup(release)
	respAddress, httpAddress := "127.0.0.1:"+strconv.Itoa(ports[0]), "127.0.0.1:"+strconv.Itoa(ports[1])
	sidecar := f.startSidecar(respAddress, httpAddress, "--local-password-file", f.writeFile("local", localPassword))

	target := endpoint{Addresses: []string{respAddress}, Password: localPassword}
	for _, v := range listVariants(allClients, profileDefault) {
		t.Run(v.String(), func(t *testing.T) { checkCommands(t, v, startDriver(t, v, target)) })
	}
	for _, v := range slices.DeleteFunc(listVariants([]string{"phpredis"}, profileDefault), func(v variant) bool { return v.Protocol != 2 }) {
		t.Run(v.String(), func(t *testing.T) {
			client := startDriver(t, v, target)
			client.expectReply(t, "OK", "set", "{php}a", v.String())
			client.expectReply(t, []string{v.String(), v.String()}, "mget", "{php}a", "{php}a")
		})
	}

	target.Password = ""
	startDriver(t, variant{client: "go-redis", Protocol: 3, Profile: profileDocumented}, target).expectError(t, []string{"NOAUTH"}, "get", "key")
	const url, bearer = "http://localhost/v1/keys/key", "Bearer " + localPassword
	expectPrefix(t, f.sendRequest(sidecar, http.MethodPut, url, "Authorization", bearer), "200")
	expectPrefix(t, f.sendRequest(sidecar, http.MethodGet, url, "Authorization", bearer), "200 value")
	expectPrefix(t, f.sendRequest(sidecar, http.MethodGet, url), "401")
	expectPrefix(t, f.sendRequest(sidecar, http.MethodGet, url, "Authorization", "Bearer "+writerPassword), "401")
	expectPrefix(t, f.sendRequest(sidecar, http.MethodGet, url, "Authorization", bearer, "Origin", "https://page.example"), "403")
	expectPrefix(t, f.sendRequest(sidecar, http.MethodGet, url, "Authorization", bearer, "Sec-Fetch-Site", "cross-site"), "403")
	expectPrefix(t, f.sendRequest(sidecar, http.MethodGet, "http://page.example/v1/keys/key", "Authorization", bearer), "403")
}

func TestSidecarOnUnixSockets(t *testing.T) {
	f := startSidecarFixture(t)
	respPath, httpPath := filepath.Join(f.directory, "resp"), filepath.Join(f.directory, "http")
	sidecar := f.startSidecar(respPath, httpPath)
	for _, path := range []string{respPath, httpPath} {
		if info, err := os.Stat(path); err != nil || info.Mode() != fs.ModeSocket|0o600 {
			t.Errorf("%s has %v with error %v, expected a socket of mode 0600", path, info, err)
		}
	}
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: respPath})
	defer client.Close()
	requireNoError(t, client.Set(t.Context(), "key", "first", 0).Err())
	expectPrefix(t, f.sendRequest(sidecar, http.MethodGet, "http://sidecar/v1/keys/key"), "200 first")

	if output, err := exec.CommandContext(t.Context(), executable, sidecar.Argv[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(output), "a running sidecar holds") {
		t.Errorf("a second sidecar printed %q with error %v, expected it to fail at the lock", output, err)
	}
	requireNoError(t, errors.Join(sidecar.Kill(t.Context()), sidecar.Start()))
	waitUntil(t, func() error { return sidecar.CheckReady(t.Context()) })
	expectPrefix(t, client.Get(t.Context(), "key").Val(), "first")

	// The fleet judges the sidecar's credential, which follows its file.
	f.writeFile("password", readerPassword)
	waitUntil(t, func() error {
		if err := client.Set(t.Context(), "key", "first", 0).Err(); err == nil || !strings.Contains(err.Error(), "allow only reads") {
			return errors.Join(errors.New("a write is not yet rejected"), err)
		}
		return nil
	})
	for range 10 {
		expectPrefix(t, client.Get(t.Context(), "key").Val(), "first")
	}
	requireNoError(t, f.GetSettings().GetSecrets().RemoveCredentials("reader", 0))
	waitUntil(t, func() error {
		if err := client.Get(t.Context(), "key").Err(); err == nil || !strings.Contains(err.Error(), "WRONGPASS") {
			return errors.Join(errors.New("a read is not yet rejected"), err)
		}
		return nil
	})
}
