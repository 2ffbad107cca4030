package compatibility

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/testsize"
)

const (
	examplesDirectory = "../../../examples"
	waitTimeout       = time.Minute
)

// profile selects a client's options.
type profile string

const (
	// profileDocumented is that of docs/start/clients.md, as the examples implement it.
	profileDocumented profile = "documented"
	profileDefault    profile = "default"
	// profileCaching enables the client-side cache.
	profileCaching profile = "caching"
)

// endpoint says how to reach a region.
type endpoint struct {
	Addresses []string `json:"addresses"`
	Username  string   `json:"username,omitempty"`
	Password  string   `json:"password,omitempty"`
	CAFile    string   `json:"caFile,omitempty"`
}

// variant is one way to use one client.
type variant struct {
	client    string
	IsCluster bool    `json:"isCluster"`
	Protocol  int     `json:"protocol"`
	Profile   profile `json:"profile"`
}

func (v variant) String() string {
	return fmt.Sprintf("%s/%s/RESP%d/%s", v.client, map[bool]string{false: "standalone", true: "cluster"}[v.IsCluster], v.Protocol, v.Profile)
}

var (
	libraries = []string{"go-redis", "rueidis", "redis-py", "ioredis", "node-redis"}
	// allClients excludes valkey-benchmark, which returns no replies.
	allClients = append([]string{"valkey-cli"}, libraries...)
)

func listVariants(clients []string, profiles ...profile) (variants []variant) {
	for _, client := range clients {
		for _, selected := range profiles {
			for index := range 4 {
				variants = append(variants, variant{client: client, IsCluster: index >= 2, Protocol: 2 + index%2, Profile: selected})
			}
		}
	}
	return variants
}

// runConcurrently runs one subtest per variant. Unlike t.Parallel, it is not
// limited by the core count, which suits tests that mostly wait.
func runConcurrently(t *testing.T, variants []variant, test func(t *testing.T, v variant)) {
	var group sync.WaitGroup
	for _, v := range variants {
		group.Go(func() { t.Run(v.String(), func(t *testing.T) { test(t, v) }) })
	}
	group.Wait()
}

// driver runs one operation with a client's own API for it. The operations are get,
// set, setWithExpiry, del, mget, pipeline (sets each key to its name, and reads it),
// transaction (takes pairs of get or set and a key, and fails if any command does) and raw.
type driver func(operation string, arguments ...string) (any, error)

// call returns the reply as JSON.
func (d driver) call(operation string, arguments ...string) (string, error) {
	value, err := d(operation, arguments...)
	return encodeJSON(value), err
}

func encodeJSON(value any) string {
	encoded, _ := json.Marshal(value)
	return string(encoded)
}

// callUntilAnswered repeats a failed operation, because a busy machine causes refusals and timeouts.
func (d driver) callUntilAnswered(t *testing.T, operation string, arguments ...string) (reply string) {
	t.Helper()
	waitUntil(t, func() (err error) {
		if reply, err = d.call(operation, arguments...); err != nil {
			return fmt.Errorf("%s %.100q: %w", operation, arguments, err)
		}
		return nil
	})
	return reply
}

func (d driver) expectReply(t *testing.T, expected any, operation string, arguments ...string) {
	t.Helper()
	if reply := d.callUntilAnswered(t, operation, arguments...); reply != encodeJSON(expected) {
		t.Fatalf("%s %.100q = %.300s, expected %.300s", operation, arguments, reply, encodeJSON(expected))
	}
}

// expectError fails at once if the operation succeeds, and repeats it after an unrelated error.
func (d driver) expectError(t *testing.T, expectedTexts []string, operation string, arguments ...string) {
	t.Helper()
	waitUntil(t, func() error {
		reply, err := d.call(operation, arguments...)
		if err == nil {
			t.Fatalf("%s %q = %s, expected an error with one of %q", operation, arguments, reply, expectedTexts)
		}
		if slices.ContainsFunc(expectedTexts, func(text string) bool { return strings.Contains(err.Error(), text) }) {
			return nil
		}
		return fmt.Errorf("%s %q: expected an error with one of %q: %w", operation, arguments, expectedTexts, err)
	})
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v: %v", waitTimeout, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func startDriver(t *testing.T, v variant, target endpoint) driver {
	switch v.client {
	case "go-redis":
		return startGoRedis(t, v, target)
	case "rueidis":
		return startRueidis(t, v, target)
	case "valkey-cli":
		return newValkeyCLI(t, v, target)
	case "phpredis":
		return startDriverProcess(t, v, target, findProgram(t, "php"), "testdata/driver.php")
	case "redis-py":
		return startDriverProcess(t, v, target, findPython(t, "redis"), "-B", "testdata/driver.py")
	default:
		return startDriverProcess(t, v, target, findNode(t), "testdata/driver.mjs", v.client)
	}
}

func findProgram(t *testing.T, name string) string {
	testsize.SkipIfShort(t)
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not on PATH", name)
	}
	return path
}

var importErrors sync.Map

// findPython returns an interpreter that has module.
func findPython(t *testing.T, module string) string {
	path := findProgram(t, cmp.Or(os.Getenv("LODESTAR_PYTHON"), "python3"))
	getError, _ := importErrors.LoadOrStore(module, sync.OnceValue(exec.Command(path, "-c", "import "+module).Run))
	if getError.(func() error)() != nil {
		t.Skipf("%s has no module %s; set LODESTAR_PYTHON", path, module)
	}
	return path
}

func findNode(t *testing.T) string {
	if _, err := os.Stat(examplesDirectory + "/javascript/node_modules"); err != nil {
		t.Skip("the JavaScript clients are not installed; run npm ci in examples/javascript")
	}
	return findProgram(t, "node")
}

func startDriverProcess(t *testing.T, v variant, target endpoint, argv ...string) driver {
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Stderr = t.Output()
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	fmt.Fprintln(input, encodeJSON(struct {
		variant
		endpoint
	}{v, target}))
	replies := json.NewDecoder(bufio.NewReader(output))
	return func(operation string, arguments ...string) (any, error) {
		defer time.AfterFunc(waitTimeout, func() { _ = command.Process.Kill() }).Stop()
		fmt.Fprintln(input, encodeJSON(append([]string{operation}, arguments...)))
		var reply struct {
			Value any
			Error string
		}
		if err := replies.Decode(&reply); err != nil {
			t.Fatalf("%s %.100q: the client exited, or did not return within %v: %v", operation, arguments, waitTimeout, err)
		}
		if reply.Error != "" {
			return nil, errors.New(reply.Error)
		}
		return reply.Value, nil
	}
}

// getValkeyFlags returns the flags that valkey-cli and valkey-benchmark share.
func getValkeyFlags(v variant, target endpoint) []string {
	host, port, _ := net.SplitHostPort(target.Addresses[0])
	flags := []string{"-h", host, "-p", port}
	for flag, value := range map[string]string{"--user": target.Username, "-a": target.Password, "--cacert": target.CAFile} {
		if value != "" {
			flags = append(flags, flag, value)
		}
	}
	if target.CAFile != "" {
		flags = append(flags, "--tls")
	}
	if v.Protocol == 3 {
		flags = append(flags, "-3")
	}
	return flags
}

// newValkeyCLI runs one process per operation, as a script does.
func newValkeyCLI(t *testing.T, v variant, target endpoint) driver {
	path := findProgram(t, "valkey-cli")
	flags := append(getValkeyFlags(v, target), "--no-auth-warning", "--json", fmt.Sprint("-", v.Protocol))
	if v.IsCluster {
		flags = append(flags, "-c")
	}
	return func(operation string, arguments ...string) (any, error) {
		commands := [][]string{append([]string{operation}, arguments...)}
		switch operation {
		case "raw":
			commands[0] = arguments
		case "setWithExpiry":
			commands[0] = []string{"SET", arguments[0], arguments[1], "EX", "60"}
		case "pipeline":
			commands = nil
			for _, key := range arguments {
				commands = append(commands, []string{"SET", key, key})
			}
			commands = append(commands, append([]string{"MGET"}, arguments...))
		}
		var script strings.Builder
		for _, words := range commands {
			fmt.Fprintln(&script, strings.Trim(fmt.Sprintf("%q", words), "[]"))
		}
		// valkey-cli has no timeout for a reply.
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		command := exec.CommandContext(ctx, path, flags...)
		command.Stdin = strings.NewReader(script.String())
		output, err := command.CombinedOutput()
		var value any
		for line := range strings.Lines(string(output)) {
			err = cmp.Or(err, json.Unmarshal([]byte(line), &value))
		}
		if err != nil || strings.Count(string(output), "\n") != len(commands) {
			return nil, fmt.Errorf("output is %q: %w", output, cmp.Or(err, errors.New("a reply is missing")))
		}
		return value, nil
	}
}
