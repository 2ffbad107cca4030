// Package secrets maintains the directory that holds a fleet's certificates and
// credentials. It has these subdirectories:
//
//	authority/  the signing key and the list of credentials; no server gets it
//	operator/   the trusted authorities and the operator's token
//	ROLE/       all that a process of that role reads
package secrets

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"example.com/lodestar/internal/fileutil"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
)

const (
	// OperatorUser has the administrative token that Create generates.
	OperatorUser = "operator"

	authorityDirectoryName = "authority"
	operatorDirectoryName  = "operator"
	signingKeyFileName     = "signing-key.pem"
	previousKeyFileName    = "previous-signing-key.pem"
	tokenFileName          = "token"
	permitFileName         = "bootstrap-permit"
)

// Directory is the path of a secrets directory.
type Directory string

// Hosts lists, for each role, the hosts that its server certificate names.
type Hosts map[pki.Role][]string

func (d Directory) getPath(names ...string) string {
	return filepath.Join(append([]string{string(d)}, names...)...)
}

// GetRolePath returns the directory that a process of role reads.
func (d Directory) GetRolePath(role pki.Role) string { return d.getPath(string(role)) }

// GetTrustPath returns the file of authorities that a client trusts.
func (d Directory) GetTrustPath() string { return pki.FindTrustPath(d.getPath(operatorDirectoryName)) }

// GetTokenPath returns the file that holds the operator's token.
func (d Directory) GetTokenPath() string { return d.getPath(operatorDirectoryName, tokenFileName) }

// GetBootstrapPermitPath returns the file that allows one lodestar bootstrap, which removes it.
func (d Directory) GetBootstrapPermitPath() string {
	return d.getPath(operatorDirectoryName, permitFileName)
}

// CreateWithPermit is Create for a fleet that has no log yet.
func (d Directory) CreateWithPermit(hosts Hosts) error {
	if err := d.Create(hosts); err != nil {
		return err
	}
	return fileutil.WriteFile(d.GetBootstrapPermitPath(), []byte("This fleet has never had a log. lodestar bootstrap removes this file; keep no copy.\n"))
}

// Create creates the directory, atomically. If it exists, the error wraps fs.ErrExist.
func (d Directory) Create(hosts Hosts) error {
	if _, err := os.Lstat(string(d)); err == nil {
		return fmt.Errorf("create %s: %w", d, fs.ErrExist)
	}
	staging := d + ".incomplete"
	if err := os.RemoveAll(string(staging)); err != nil {
		return err
	}
	for _, name := range append(staging.listRoleNames(), authorityDirectoryName, operatorDirectoryName) {
		if err := os.MkdirAll(staging.getPath(name), 0o700); err != nil {
			return err
		}
	}
	if err := staging.replaceAuthority(nil); err != nil {
		return err
	}
	token := rand.Text()
	if err := errors.Join(
		staging.writeCredentials([]auth.Credential{auth.NewCredential(OperatorUser, auth.AccessAdmin, token)}),
		staging.RenewCertificates(hosts, pki.DefaultValidity),
		fileutil.WriteFile(staging.GetTokenPath(), []byte(token+"\n")),
	); err != nil {
		return err
	}
	return fileutil.Rename(string(staging), string(d))
}

// IssueRoleDirectory writes a complete directory for one machine of role to
// outputDirectory, with its own keys, from the authority of the roles' shared certificates.
func (d Directory) IssueRoleDirectory(role pki.Role, hosts []string, validity time.Duration, outputDirectory string) error {
	return d.runLocked(func() error {
		authority, err := d.loadActiveAuthority()
		if err != nil {
			return err
		}
		if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
			return err
		}
		paths := []string{d.getPath(authorityDirectoryName, pki.TrustFileName), d.getPath(authorityDirectoryName, auth.FileName)}
		if role == pki.RoleGateway {
			if _, err := d.ReadGatewayToken(); err != nil {
				return err
			}
			paths = append(paths, d.getGatewayTokenPath())
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			if err := fileutil.WriteFile(filepath.Join(outputDirectory, filepath.Base(path)), content); err != nil {
				return err
			}
		}
		return writeCertificates(authority, role, hosts, validity, outputDirectory)
	})
}

// runLocked runs change while no other command changes the directory.
func (d Directory) runLocked(change func() error) error {
	lock, err := os.Open(d.getPath(authorityDirectoryName))
	if err != nil {
		return fmt.Errorf("%w: run this command on the machine that has secrets/authority, from lodestar certs init", err)
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	return change()
}

// writeCopies writes a file to the authority's directory, to each role's, and to otherDirectoryNames.
func (d Directory) writeCopies(fileName string, content []byte, otherDirectoryNames ...string) error {
	for _, name := range append(append(otherDirectoryNames, d.listRoleNames()...), authorityDirectoryName) {
		if err := fileutil.WriteFile(d.getPath(name, fileName), content); err != nil {
			return err
		}
	}
	return nil
}

func (d Directory) listRoleNames() (names []string) {
	for _, role := range d.listRoles() {
		names = append(names, string(role))
	}
	return names
}
