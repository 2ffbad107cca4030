package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
)

// The directory has no certificates, whose errors must not affect the credentials.
func TestInvalidFileRevokesOnlyRemovedCredentials(t *testing.T) {
	encodeUsers := func(users ...string) string {
		var credentials []auth.Credential
		for _, user := range users {
			credentials = append(credentials, auth.NewCredential(user, auth.AccessWrite, user+"-secret"))
		}
		content, err := auth.EncodeCredentials(credentials)
		if err != nil {
			t.Fatal(err)
		}
		return string(content)
	}
	const missingFile, unreadableFile = "missing", "unreadable"
	synctest.Test(t, func(t *testing.T) {
		c := &Credentials{Authenticator: auth.NewAuthenticator(auth.AccessNone), role: pki.RoleCache, directory: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
		path := filepath.Join(c.directory, auth.FileName)
		go c.Watch(t.Context())
		for _, step := range []struct {
			name, content string
			duration      time.Duration
			expectedUsers string
		}{
			{"valid", encodeUsers("a", "b"), 5 * time.Minute, "ab"},
			{"copy in progress", "{", 50 * time.Second, "ab"},
			{"syntax error", encodeUsers("a", "b", "c") + ",", 5 * time.Minute, "ab"},
			{"valid with a BOM", "\ufeff" + encodeUsers("a", "b", "c"), 2 * time.Second, "abc"},
			{"missing during a copy", missingFile, 50 * time.Second, "abc"},
			{"missing", missingFile, 11 * time.Second, ""},
			{"present again", encodeUsers("a", "b", "c"), 2 * time.Second, "abc"},
			{"invalid, before it is unreadable", "{", 30 * time.Second, "abc"},
			{"unreadable for the rest of the minute", unreadableFile, 31 * time.Second, ""},
			{"readable again", encodeUsers("a", "b", "c"), 2 * time.Second, "abc"},
			{"removal with a syntax error", encodeUsers("a", "c") + ",", 61 * time.Second, "ac"},
			{"missing after the removal", missingFile, 2 * time.Second, ""},
			{"removal of all", encodeUsers(), 2 * time.Second, ""},
			{"valid again", encodeUsers("b"), 2 * time.Second, "b"},
		} {
			err := os.RemoveAll(path)
			switch step.content {
			case missingFile:
			case unreadableFile: // No mode keeps root from reading a file.
				err = errors.Join(err, os.Mkdir(path, 0o700))
			default:
				err = errors.Join(err, os.WriteFile(path, []byte(step.content), 0o600))
			}
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(step.duration)
			synctest.Wait()
			var users string
			for _, user := range []string{"a", "b", "c"} {
				if c.Authenticator.GetGrant("", user+"-secret").GetAccess() != auth.AccessNone {
					users += user
				}
			}
			if users != step.expectedUsers {
				t.Errorf("%s: accepted users = %q, expected %q", step.name, users, step.expectedUsers)
			}
		}
	})
}

func TestExhaustedDescriptorsRevokeOnlyAfterAChange(t *testing.T) {
	c := &Credentials{Authenticator: auth.NewAuthenticator(auth.AccessNone), directory: t.TempDir()}
	path := filepath.Join(c.directory, auth.FileName)
	content, err := auth.EncodeCredentials([]auth.Credential{auth.NewCredential("a", auth.AccessWrite, "secret")})
	if err := errors.Join(err, os.WriteFile(path, content, 0o600), c.loadCredentialFile(os.ReadFile)); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []auth.Access{auth.AccessWrite, auth.AccessNone} {
		for range 2 * maxCopyDuration / reloadInterval {
			if err := c.loadCredentialFile(func(string) ([]byte, error) { return nil, &os.PathError{Err: syscall.EMFILE} }); !errors.Is(err, syscall.EMFILE) {
				t.Fatalf("loadCredentialFile = %v, expected EMFILE", err)
			}
		}
		if access := c.Authenticator.GetGrant("", "secret").GetAccess(); access != expected {
			t.Fatalf("access is %v, expected %v", access, expected)
		}
		if err := os.WriteFile(path, []byte("{}"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
