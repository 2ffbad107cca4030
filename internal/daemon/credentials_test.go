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
func TestCredentialsExpireWhileFileIsInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Credentials{Authenticator: auth.NewAuthenticator(auth.AccessNone), role: pki.RoleCache, directory: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
		valid, err := auth.EncodeCredentials([]auth.Credential{auth.NewCredential("shop", auth.AccessWrite, "secret")})
		if err != nil {
			t.Fatal(err)
		}
		go c.Watch(t.Context())
		for _, step := range []struct {
			name, content string
			duration      time.Duration
			expected      auth.Access
		}{
			{"valid", string(valid), 5 * time.Minute, auth.AccessWrite},
			{"briefly truncated", "{", 50 * time.Second, auth.AccessWrite},
			{"still truncated", "{", 11 * time.Second, auth.AccessNone},
			{"valid with a BOM", "\ufeff" + string(valid), 5 * time.Minute, auth.AccessWrite},
			{"briefly empty", "", 50 * time.Second, auth.AccessWrite},
		} {
			if err := os.WriteFile(filepath.Join(c.directory, auth.FileName), []byte(step.content), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(step.duration)
			synctest.Wait()
			if access := c.Authenticator.GetGrant("", "secret").GetAccess(); access != step.expected {
				t.Errorf("%s: access = %v, expected %v", step.name, access, step.expected)
			}
		}
	})
}
