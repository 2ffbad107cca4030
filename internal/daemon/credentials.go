package daemon

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
)

// reloadInterval is the period at which the files of a role's directory are compared.
const reloadInterval = time.Second

// maxCopyDuration is how long an invalid, missing or unreadable credentials file is taken for a copy in progress.
const maxCopyDuration = time.Minute

// Credentials follows the certificates and client credentials in a role's directory.
type Credentials struct {
	Authenticator *auth.Authenticator

	role             pki.Role
	host, directory  string
	isClientTLSOn    bool
	logger           *slog.Logger
	identity         atomic.Pointer[pki.Identity]
	reloadErrorCount atomic.Uint64
	// loadedDigest identifies the files that were last loaded without an error.
	loadedDigest xxh3.Uint128
	// validCredentials is the last valid content of auth.FileName.
	validCredentials []auth.Credential
	validInfo        os.FileInfo
	// invalidLoadCount is the number of loads of auth.FileName that have failed since then.
	invalidLoadCount int
}

// LoadCredentials reads the directory of role, for a process that advertises host, which may be empty. Watch keeps the result current.
func LoadCredentials(fleet *config.Fleet, role pki.Role, host string, logger *slog.Logger) (*Credentials, error) {
	anonymousAccess := auth.AccessWrite
	if fleet.Clients.RequireCredentials {
		anonymousAccess = auth.AccessNone
	}
	c := &Credentials{
		Authenticator: auth.NewAuthenticator(anonymousAccess),
		role:          role, host: host, directory: fleet.GetSecrets().GetRolePath(role), isClientTLSOn: fleet.Clients.TLS, logger: logger,
	}
	if _, err := os.Stat(c.directory); err != nil {
		return nil, fmt.Errorf("%w: copy it from the machine that has secrets/authority", err)
	}
	if err := c.loadFiles(c.computeDigest()); err != nil {
		return nil, err
	}
	return c, nil
}

// GetClientTLSConfig returns the configuration for a new RESP or HTTP connection, or nil if clients.tls is false.
func (c *Credentials) GetClientTLSConfig() *tls.Config {
	if !c.isClientTLSOn {
		return nil
	}
	return c.identity.Load().ClientServer
}

// Watch loads changed files until ctx ends. While a file is invalid, its previous content stays in force,
// except for removed credentials (loadCredentialFile).
func (c *Credentials) Watch(ctx context.Context) {
	var loggedDigest xxh3.Uint128
	for clock.Sleep(ctx, reloadInterval) == nil {
		digest := c.computeDigest()
		if digest == c.loadedDigest {
			continue
		}
		err := c.loadFiles(digest)
		if err == nil {
			c.logger.Info("loaded new certificates or credentials", "expires_at", c.identity.Load().ExpiresAt)
			continue
		}
		c.reloadErrorCount.Add(1)
		if digest != loggedDigest {
			loggedDigest = digest
			c.logger.Error("cannot load certificates or credentials; the previous ones stay in force, except credentials that the file does not show for a minute", "error", err)
		}
	}
}

func (c *Credentials) computeDigest() xxh3.Uint128 {
	var hasher xxh3.Hasher
	for _, name := range append([]string{auth.FileName}, pki.FileNames...) {
		content, _ := os.ReadFile(filepath.Join(c.directory, name)) // loadFiles reports the error.
		_, _ = hasher.Write(content)
	}
	return hasher.Sum128()
}

// loadFiles loads certificates and credentials independently, so that a bad
// certificate does not hold up the removal of a credential.
func (c *Credentials) loadFiles(digest xxh3.Uint128) error {
	identity, identityError := pki.LoadIdentity(c.directory, c.role)
	if identityError == nil {
		identity.ClientServer.VerifyConnection = c.checkServerName
		c.identity.Store(identity)
	}
	err := errors.Join(identityError, c.loadCredentialFile(os.ReadFile))
	if c.loadedDigest = digest; err != nil {
		c.loadedDigest = xxh3.Uint128{}
	}
	return err
}

// loadCredentialFile applies a valid file. Any other grants nothing new, and after maxCopyDuration it
// revokes the credentials whose digests are absent from its text. A missing or unreadable file has no text.
// A process that merely lacks a descriptor keeps the credentials of an unchanged file.
func (c *Credentials) loadCredentialFile(readFile func(path string) ([]byte, error)) error {
	path := filepath.Join(c.directory, auth.FileName)
	info, _ := os.Stat(path) // It needs no descriptor, and readFile reports any error.
	content, err := readFile(path)
	if (errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)) && isSameContent(info, c.validInfo) {
		return err
	}
	if err == nil {
		if err = c.applyCredentials(content); err == nil {
			c.validInfo = info
			return nil
		}
		err = fmt.Errorf("%s: %w", path, err)
	}
	if c.invalidLoadCount++; c.invalidLoadCount >= int(maxCopyDuration/reloadInterval) {
		c.Authenticator.SetCredentials(slices.DeleteFunc(slices.Clone(c.validCredentials), func(credential auth.Credential) bool {
			return !bytes.Contains(content, []byte(credential.Digest))
		}))
	}
	return err
}

// isSameContent reports whether both describe one file without a write between them. Either may be nil.
func isSameContent(first, second os.FileInfo) bool {
	return os.SameFile(first, second) && first.Size() == second.Size() && first.ModTime().Equal(second.ModTime())
}

// applyCredentials changes nothing if content is invalid.
func (c *Credentials) applyCredentials(content []byte) error {
	credentials, err := auth.DecodeCredentials(content)
	if err != nil {
		return err
	}
	if len(credentials) == 0 {
		return errors.New("it has no credential, expected at least one: see lodestar credentials add")
	}
	c.validCredentials, c.invalidLoadCount = credentials, 0
	c.Authenticator.SetCredentials(credentials)
	return nil
}

func (c *Credentials) registerMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lodestar_certificate_expiry_timestamp_seconds", Help: "Earliest expiry of the loaded certificates and their authorities.",
	}, func() float64 { return float64(c.identity.Load().ExpiresAt.Unix()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "lodestar_auth_failures_total", Help: "Wrong passwords and tokens, on any port.",
	}, func() float64 { return float64(c.Authenticator.GetFailureCount()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "lodestar_credential_reload_errors_total", Help: "Checks, one a second, that found invalid certificates or credentials on disk.",
	}, func() float64 { return float64(c.reloadErrorCount.Load()) })
}
