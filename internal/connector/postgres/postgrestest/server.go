// Package postgrestest runs PostgreSQL servers for tests and benchmarks. Each
// listens on a Unix socket in a temporary directory of its own.
package postgrestest

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// OldestVersion is the oldest major version that Lodestar supports.
const OldestVersion = 15

// Server is one database cluster.
type Server struct {
	Installation
	directory string
	// port is also part of the Unix socket's name.
	port int
	// credential is nil unless this process is root, as which PostgreSQL does not run.
	credential *syscall.Credential
}

// StartForTest starts a server that ends with the test, or skips the test with -short or if PostgreSQL is not installed.
func StartForTest(t testing.TB, settings ...string) *Server {
	t.Helper()
	return StartAtLeastForTest(t, OldestVersion, settings...)
}

// StartAtLeastForTest is StartForTest for a case that needs minVersion. It uses the newest version if the default is too old.
func StartAtLeastForTest(t testing.TB, minVersion int, settings ...string) *Server {
	t.Helper()
	if testing.Short() {
		t.Skip("a PostgreSQL server is too slow for -short")
	}
	return startForTest(t, minVersion, settings)
}

// StartForShortTest is StartForTest for the few tests that also run with -short.
func StartForShortTest(t testing.TB, settings ...string) *Server {
	t.Helper()
	return startForTest(t, OldestVersion, settings)
}

// FindForTest returns the default version, or skips the test if PostgreSQL is not installed.
func FindForTest(t testing.TB) Installation {
	t.Helper()
	return findAtLeastForTest(t, OldestVersion)
}

func findAtLeastForTest(t testing.TB, minVersion int) Installation {
	t.Helper()
	installation, err := findAtLeast(minVersion)
	if errors.Is(err, ErrNotInstalled) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	return installation
}

func startForTest(t testing.TB, minVersion int, settings []string) *Server {
	t.Helper()
	s, err := findAtLeastForTest(t, minVersion).StartServer(append([]string{"fsync = off", "shared_buffers = 16MB"}, settings...)...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	return s
}

// Start calls StartServer for the default version.
func Start(settings ...string) (*Server, error) {
	installation, err := findAtLeast(OldestVersion)
	if err != nil {
		return nil, err
	}
	return installation.StartServer(settings...)
}

// StartServer creates and starts a server with logical decoding. settings are lines of postgresql.conf.
func (i Installation) StartServer(settings ...string) (*Server, error) {
	s, err := i.newServer()
	if err != nil {
		return nil, err
	}
	return s, s.configureAndStart(s.createDataDirectory(), append([]string{"wal_level = logical", "listen_addresses = ''"}, settings...))
}

// StartStandby starts a streaming replica of s, with further settings.
func (s *Server) StartStandby(settings ...string) (*Server, error) {
	standby, err := s.TakeBackup("--write-recovery-conf")
	if err != nil {
		return nil, err
	}
	return standby, standby.configureAndStart(nil, settings)
}

// Start starts a server from TakeBackup, and removes it after a failure.
func (s *Server) Start() error { return s.configureAndStart(nil, nil) }

// TakeBackup returns a stopped server that holds a base backup of s. options are those of pg_basebackup.
func (s *Server) TakeBackup(options ...string) (*Server, error) {
	backup, err := s.newServer()
	if err != nil {
		return nil, err
	}
	options = append([]string{"--no-sync", "--no-manifest", "--checkpoint=fast", "--dbname", s.GetURL(), "--pgdata", backup.GetDataDirectory()}, options...)
	if err := backup.runProgram("pg_basebackup", options...); err != nil {
		return nil, errors.Join(err, backup.Close())
	}
	return backup, nil
}

// StartCopy starts a server on a copy of the data of s, which must be stopped, with further settings.
func (s *Server) StartCopy(settings ...string) (*Server, error) {
	copied, err := s.newServer()
	if err != nil {
		return nil, err
	}
	err = copied.Run("cp", "-pR", s.GetDataDirectory(), copied.GetDataDirectory())
	return copied, copied.configureAndStart(err, settings)
}

func (i Installation) newServer() (_ *Server, err error) {
	s := &Server{Installation: i, port: 5432}
	userID, groupID := -1, -1
	if os.Getuid() == 0 {
		account, err := user.Lookup("nobody")
		if err != nil {
			return nil, err
		}
		userID, _ = strconv.Atoi(account.Uid) // Both are decimal on Unix.
		groupID, _ = strconv.Atoi(account.Gid)
		s.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	}
	if s.directory, err = os.MkdirTemp("", "lodestar-pg-"); err != nil {
		return nil, err
	}
	return s, os.Chown(s.directory, userID, groupID)
}

// configureAndStart removes the server after any failure, such as creationErr.
func (s *Server) configureAndStart(creationErr error, settings []string) error {
	err := creationErr
	if err == nil {
		err = s.appendSettings(settings...)
	}
	if err == nil {
		err = s.Resume()
	}
	if err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

func (s *Server) appendSettings(settings ...string) error {
	path := filepath.Join(s.GetDataDirectory(), "postgresql.conf")
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	settings = append(settings, fmt.Sprintf("unix_socket_directories = '%s'", s.directory), fmt.Sprint("port = ", s.port))
	return os.WriteFile(path, append(content, strings.Join(settings, "\n")+"\n"...), 0o600)
}

// ListenOnLoopback restarts the server with a TCP port on 127.0.0.1, which any local user can reach without a password.
func (s *Server) ListenOnLoopback(port int) error {
	s.port = port
	if err := errors.Join(s.Stop("fast"), s.appendSettings("listen_addresses = '127.0.0.1'")); err != nil {
		return err
	}
	return s.Resume()
}

func (s *Server) runProgram(name string, arguments ...string) error {
	return s.Run(s.GetProgramPath(name), arguments...)
}

// GetProgramPath returns the path of one of PostgreSQL's programs.
func (i Installation) GetProgramPath(name string) string {
	return filepath.Join(i.programDirectory, name)
}

// Run runs a program as the server's user, in the parent of its data directory.
func (s *Server) Run(program string, arguments ...string) error {
	command := exec.CommandContext(context.Background(), program, arguments...)
	command.Dir, command.SysProcAttr = s.directory, &syscall.SysProcAttr{Credential: s.credential}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// GetURL returns the superuser's URL.
func (s *Server) GetURL() string { return s.GetURLFor("postgres") }

// GetURLFor returns the URL of role.
func (s *Server) GetURLFor(role string) string {
	return "postgres:///postgres?" + url.Values{"host": {s.directory}, "port": {strconv.Itoa(s.port)}, "user": {role}}.Encode()
}

// GetDataDirectory returns the server's data directory.
func (s *Server) GetDataDirectory() string { return filepath.Join(s.directory, "data") }

// GetLogPath returns the server's log file.
func (s *Server) GetLogPath() string { return filepath.Join(s.directory, "log") }

// Resume starts a stopped server, and waits until it accepts connections.
func (s *Server) Resume() error {
	return s.runProgram("pg_ctl", "start", "--wait", "--pgdata", s.GetDataDirectory(), "--log", s.GetLogPath())
}

// Stop stops the server in a mode of pg_ctl: "fast", or "immediate" for a crash.
func (s *Server) Stop(mode string) error {
	return s.runProgram("pg_ctl", "stop", "--wait", "--mode", mode, "--pgdata", s.GetDataDirectory())
}

// Close stops the server if it runs, and removes its data.
func (s *Server) Close() (err error) {
	if _, statErr := os.Stat(filepath.Join(s.GetDataDirectory(), "postmaster.pid")); statErr == nil {
		err = s.Stop("immediate")
	}
	return errors.Join(err, os.RemoveAll(s.directory))
}
