//go:build kubernetes

package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"example.com/lodestar/test/kubernetes/minicluster"
)

const (
	programPathVariable = "LODESTAR_KUBERNETES_PATH"
	// directoryVariable passes the temporary directory to the process in the namespaces.
	directoryVariable = "LODESTAR_KUBERNETES_TEST_DIRECTORY"
	imageRepository   = "localhost/lodestar"
	chartPath         = "../../deploy/helm/lodestar"
	examplesPath      = "../../deploy/helm/examples/"
	logDirectory      = "../../bin/kubernetes-logs"
	// dnsCacheSeconds replaces CoreDNS's 30 s, in DNS and in the chart's values.
	dnsCacheSeconds = 2
	// operationTimeout bounds each wait, so that a fleet that never recovers fails its test.
	operationTimeout = 2 * time.Minute
)

var cluster *minicluster.Cluster

// TestMain starts one cluster for all tests. None is parallel, because two fleets saturate four cores.
func TestMain(m *testing.M) {
	directory := os.Getenv(directoryVariable)
	if directory == "" {
		if err := runInNamespaces(); err != nil {
			log.Fatal(err)
		}
		return
	}
	if err := startCluster(directory); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// runInNamespaces builds the image, and runs this executable again where it reaches no network. No process or mount outlives that run.
func runInNamespaces() error {
	if _, err := os.Stat(filepath.Join(os.Getenv(programPathVariable), "kube-apiserver")); err != nil {
		return fmt.Errorf("%s is %q, expected a directory with kube-apiserver: %w", programPathVariable, os.Getenv(programPathVariable), err)
	}
	directory, err := os.MkdirTemp("", "lodestar-kubernetes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := errors.Join(os.Mkdir(filepath.Join(directory, "state"), 0o755), os.RemoveAll(logDirectory), os.MkdirAll(logDirectory, 0o755)); err != nil {
		return err
	}
	runtime.LockOSThread() // Pdeathsig follows the thread.
	for _, command := range []*exec.Cmd{
		exec.Command("go", "run", "-C", "../../tools", "./image", "-architectures", runtime.GOARCH, "-output", filepath.Join(directory, "image")),
		exec.Command("unshare", append([]string{"--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}, os.Args...)...),
	} {
		command.Stdout, command.Stderr, command.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		command.Env = append(os.Environ(), directoryVariable+"="+directory)
		if err := command.Run(); err != nil {
			return fmt.Errorf("%s: %w; the pods' logs are in %s", command.Args[0], err, logDirectory)
		}
	}
	return nil
}

func startCluster(directory string) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	cluster, err = minicluster.Start(ctx, minicluster.Options{
		ProgramDirectory: os.Getenv(programPathVariable), StateDirectory: filepath.Join(directory, "state"), LogDirectory: logDirectory,
		ImageLayout: filepath.Join(directory, "image"), ImageRepository: imageRepository, DNSCacheTime: dnsCacheSeconds * time.Second,
	})
	return err
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
