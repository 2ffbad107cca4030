package compatibility

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/testsize"
)

const readerPassword, writerPassword = "password-of-the-reader", "password-of-the-writer"

// executable is a build of cmd/lodestar.
var executable string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		m.Run() // No test starts a fleet.
		return
	}
	directory, err := os.MkdirTemp("", "lodestar-compatibility-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "lodestar")
	if output, err := exec.Command("go", "build", "-o", executable, "example.com/lodestar/cmd/lodestar").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

// fleet is one region of three nodes.
type fleet struct {
	*localcluster.Fleet
	nodes []*localcluster.Process
	// writer has the first two nodes as seeds.
	writer endpoint
}

func startFleet(t *testing.T, isSecured bool) *fleet {
	testsize.SkipIfShort(t)
	config := localcluster.NewConfig()
	config.Regions, config.NodesPerRegion, config.Items, config.BasePort = 1, 3, 100, 0
	config.SecureClients = isSecured
	started, err := localcluster.Start(t.Context(), localcluster.Options{Config: config, Directory: t.TempDir(), Executable: executable})
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, started.CheckUnexpectedExits())
		requireNoError(t, started.Close())
	})
	f := &fleet{Fleet: started, nodes: started.GetProcesses(pki.RoleCache)}
	f.writer.Addresses = []string{f.nodes[0].RESPAddr, f.nodes[1].RESPAddr}
	if !isSecured {
		return f
	}
	secrets := started.GetSettings().GetSecrets()
	requireNoError(t, secrets.AddCredential(auth.NewCredential("reader", auth.AccessRead, readerPassword)))
	requireNoError(t, secrets.AddCredential(auth.NewCredential("writer", auth.AccessWrite, writerPassword)))
	f.writer.Username, f.writer.Password, f.writer.CAFile = "writer", writerPassword, secrets.GetTrustPath()
	// Each node loads the new credentials by itself.
	for _, node := range f.nodes {
		target := f.writer
		target.Addresses = []string{node.RESPAddr}
		startGoRedis(t, variant{Protocol: 3, Profile: profileDocumented}, target).expectReply(t, "PONG", "raw", "PING")
	}
	return f
}

// getURL returns the HTTP address of the first node.
func (f *fleet) getURL() string {
	if f.writer.CAFile != "" {
		return "https://" + f.nodes[0].HTTPAddr
	}
	return "http://" + f.nodes[0].HTTPAddr
}

// runOnEachFleet runs test on a fleet without credentials, and on one with TLS and passwords.
func runOnEachFleet(t *testing.T, test func(t *testing.T, f *fleet)) {
	t.Parallel()
	for _, name := range []string{"open", "secured"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, startFleet(t, name == "secured"))
		})
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
