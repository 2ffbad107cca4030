package secrets

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"example.com/lodestar/internal/security/auth"
)

// The bounds on the length of a secret. Its digest is unsalted and fast, so a short one could be guessed.
const (
	MinSecretBytes = 16
	MaxSecretBytes = 256
)

// ParseSecret returns the secret in the content of a file: one line, with or
// without a byte order mark and a line ending.
func ParseSecret(content []byte) (string, error) {
	secret := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if len(secret) < MinSecretBytes || len(secret) > MaxSecretBytes {
		return "", fmt.Errorf("secret has %d bytes, expected %d to %d", len(secret), MinSecretBytes, MaxSecretBytes)
	}
	if strings.ContainsFunc(secret, func(character rune) bool { return character < ' ' || character > '~' }) {
		return "", errors.New("secret has a control or non-ASCII character, expected one line of printable ASCII")
	}
	return secret, nil
}

// ReadSecret returns the secret in the file at path.
func ReadSecret(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	secret, err := ParseSecret(content)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return secret, nil
}

// ListCredentials returns the credentials, oldest first.
func (d Directory) ListCredentials() ([]auth.Credential, error) {
	return auth.LoadCredentials(d.getPath(authorityDirectoryName, auth.FileName))
}

// AddCredential adds a credential. The user's earlier ones stay valid.
func (d Directory) AddCredential(credential auth.Credential) error {
	return d.runLocked(func() error {
		credentials, err := d.ListCredentials()
		if err != nil {
			return err
		}
		return d.writeCredentials(append(credentials, credential))
	})
}

// RemoveCredentials removes a user's credentials, but for the newest keptCount.
func (d Directory) RemoveCredentials(user string, keptCount int) error {
	return d.runLocked(func() error {
		credentials, err := d.ListCredentials()
		if err != nil {
			return err
		}
		var remaining []auth.Credential
		userCount := 0
		for _, credential := range slices.Backward(credentials) {
			if credential.User == user {
				if userCount++; userCount > keptCount {
					continue
				}
			}
			remaining = slices.Insert(remaining, 0, credential)
		}
		switch {
		case userCount == 0:
			return fmt.Errorf("user %q has no credential", user)
		case !slices.ContainsFunc(remaining, func(credential auth.Credential) bool { return credential.Access == auth.AccessAdmin }):
			return fmt.Errorf("user %q has the last credential with admin access: add another first", user)
		}
		return d.writeCredentials(remaining)
	})
}

func (d Directory) writeCredentials(credentials []auth.Credential) error {
	content, err := auth.EncodeCredentials(credentials)
	if err != nil {
		return err
	}
	return d.writeCopies(auth.FileName, content)
}
