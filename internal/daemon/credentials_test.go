package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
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
	const missingFile = "missing"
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
			{"missing", missingFile, 5 * time.Minute, "abc"},
			{"removal with a syntax error", encodeUsers("a", "c") + ",", 61 * time.Second, "ac"},
			{"missing after the removal", missingFile, 5 * time.Minute, "ac"},
			{"removal of all", encodeUsers(), 2 * time.Second, ""},
			{"valid again", encodeUsers("b"), 2 * time.Second, "b"},
		} {
			err := os.WriteFile(path, []byte(step.content), 0o600)
			if step.content == missingFile {
				err = os.Remove(path)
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
