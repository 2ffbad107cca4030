package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
)

const (
	// FileName names the credentials in a role's directory. The file is JSON so
	// that a partly written copy is an error instead of a shorter list.
	FileName          = "credentials.json"
	fileFormatVersion = 1
)

var userPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

type credentialFile struct {
	FormatVersion int          `json:"format_version"`
	Credentials   []Credential `json:"credentials"`
}

// LoadCredentials reads the result of EncodeCredentials.
func LoadCredentials(path string) ([]Credential, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	credentials, err := DecodeCredentials(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return credentials, nil
}

// DecodeCredentials parses the content of a credentials file.
func DecodeCredentials(content []byte) ([]Credential, error) {
	var file credentialFile
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &file); err != nil {
		return nil, err
	}
	if file.FormatVersion != fileFormatVersion {
		return nil, fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, fileFormatVersion)
	}
	if err := checkCredentials(file.Credentials); err != nil {
		return nil, err
	}
	return file.Credentials, nil
}

// EncodeCredentials returns the content of a credentials file.
func EncodeCredentials(credentials []Credential) ([]byte, error) {
	if err := checkCredentials(credentials); err != nil {
		return nil, err
	}
	content, err := json.MarshalIndent(credentialFile{fileFormatVersion, credentials}, "", "  ")
	return append(content, '\n'), err
}

func checkCredentials(credentials []Credential) error {
	usersByDigest := map[string]string{}
	for _, credential := range credentials {
		digest, _ := hex.DecodeString(credential.Digest)
		switch {
		case !userPattern.MatchString(credential.User):
			return fmt.Errorf("user is %q, expected 1 to 64 letters, digits or characters of ._@-", credential.User)
		case credential.Access == AccessNone:
			return fmt.Errorf("user %q has no access, expected monitor, read, write or admin", credential.User)
		case len(digest) != sha256.Size || hex.EncodeToString(digest) != credential.Digest:
			return fmt.Errorf("sha256 of user %q is invalid, expected 64 lowercase hexadecimal digits", credential.User)
		case usersByDigest[credential.Digest] != "":
			return fmt.Errorf("secret of user %q is already a secret of user %q", credential.User, usersByDigest[credential.Digest])
		}
		usersByDigest[credential.Digest] = credential.User
	}
	return nil
}
