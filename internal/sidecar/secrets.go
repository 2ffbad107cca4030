package sidecar

import (
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"

	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
)

// localUser is the user of the local password, which is the one that Redis clients send by default.
const localUser = "default"

// secretFiles holds the last valid content of each file that Options names.
type secretFiles struct {
	options *Options
	// credentials is used only by the goroutine that calls loadFiles.
	credentials   native.Credentials
	authenticator *auth.Authenticator
	tlsConfig     atomic.Pointer[tls.Config]
}

func newSecretFiles(options *Options) *secretFiles {
	anonymousAccess := auth.AccessWrite
	if options.LocalPasswordFile != "" {
		anonymousAccess = auth.AccessNone
	}
	return &secretFiles{options: options, credentials: native.Credentials{Username: options.Username}, authenticator: auth.NewAuthenticator(anonymousAccess)}
}

func (s *secretFiles) loadFiles() error {
	return errors.Join(
		loadFile("--password-file", s.options.PasswordFile, s.loadPassword),
		loadFile("--local-password-file", s.options.LocalPasswordFile, s.loadLocalPassword),
		loadFile("--ca-file", s.options.CAFile, s.loadAuthorities),
	)
}

func loadFile(flagName, path string, load func(path string) error) error {
	if path == "" {
		return nil
	}
	if err := load(path); err != nil {
		return fmt.Errorf("%s: %w", flagName, err)
	}
	return nil
}

func (s *secretFiles) loadPassword(path string) error {
	password, err := secrets.ReadSecret(path)
	if err == nil {
		s.credentials.Password = password
	}
	return err
}

// loadLocalPassword grants write access, because the fleet checks that of the sidecar's own credential.
func (s *secretFiles) loadLocalPassword(path string) error {
	password, err := secrets.ReadSecret(path)
	if err == nil {
		s.authenticator.SetCredentials([]auth.Credential{auth.NewCredential(localUser, auth.AccessWrite, password)})
	}
	return err
}

// loadAuthorities accepts the name that every certificate of the fleet has, as a gateway does.
func (s *secretFiles) loadAuthorities(path string) error {
	authorities, err := pki.LoadTrust(path)
	if err == nil {
		s.tlsConfig.Store(&tls.Config{RootCAs: authorities, ServerName: pki.ServerName, MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true})
	}
	return err
}
