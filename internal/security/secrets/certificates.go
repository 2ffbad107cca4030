package secrets

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/lodestar/internal/fileutil"
	"example.com/lodestar/internal/security/pki"
)

// RenewCertificates gives every role new keys and certificates, from the newest authority.
func (d Directory) RenewCertificates(hosts Hosts, validity time.Duration) error {
	return d.runLocked(func() error {
		if err := d.prepareGateway(); err != nil {
			return err
		}
		authority, err := d.loadAuthority()
		if err != nil {
			return err
		}
		for _, role := range pki.Roles {
			if err := writeCertificates(authority, role, hosts[role], validity, d.GetRolePath(role)); err != nil {
				return err
			}
		}
		return os.RemoveAll(d.getPath(authorityDirectoryName, previousKeyFileName))
	})
}

// GetSigner returns the name of the newest authority, and whether a role's certificate is still from another.
func (d Directory) GetSigner() (name string, needsRenewal bool, err error) {
	err = d.runLocked(func() error {
		authority, err := d.loadAuthority()
		if err == nil {
			name, needsRenewal = authority.GetName(), d.hasOtherSigner(authority)
		}
		return err
	})
	return name, needsRenewal, err
}

// hasOtherSigner reports whether a role's certificate is from another authority.
func (d Directory) hasOtherSigner(authority *pki.Authority) bool {
	// An expired certificate gives another error: it must be renewable while it keeps the fleet unreachable.
	_, isUnknown := errors.AsType[x509.UnknownAuthorityError](d.checkSigner(authority))
	return isUnknown
}

// loadActiveAuthority returns the authority that the whole fleet trusts: the previous
// one between AddAuthority and RenewCertificates, and otherwise the newest.
func (d Directory) loadActiveAuthority() (*pki.Authority, error) {
	newest, err := d.loadAuthority()
	if err != nil || !d.hasOtherSigner(newest) {
		return newest, err
	}
	previous, err := readAuthority(d.getPath(authorityDirectoryName, previousKeyFileName))
	if err != nil {
		return nil, fmt.Errorf("the fleet may not trust the new CA yet; run lodestar certs renew first: %w", err)
	}
	return previous, nil
}

// checkSigner returns an error if a role's certificate is not a valid one of authority.
func (d Directory) checkSigner(authority *pki.Authority) error {
	trust := x509.NewCertPool()
	trust.AppendCertsFromPEM(authority.GetCertificatePEM())
	for _, role := range d.listRoles() {
		if _, err := pki.LoadIdentityWithTrust(d.GetRolePath(role), role, trust); err != nil {
			return err
		}
	}
	return nil
}

// AddAuthority creates an authority that signs from the next RenewCertificates on. The earlier ones stay trusted.
func (d Directory) AddAuthority() error {
	return d.runLocked(func() error {
		trusted, err := os.ReadFile(d.getPath(authorityDirectoryName, pki.TrustFileName))
		if err != nil {
			return err
		}
		if err := d.savePreviousKey(); err != nil {
			return err
		}
		return d.replaceAuthority(trusted)
	})
}

// savePreviousKey keeps the signing key for loadActiveAuthority, unless it has not come into use.
// A key that cannot be read is not kept, since AddAuthority is the way to replace it.
func (d Directory) savePreviousKey() error {
	if authority, _ := d.loadAuthority(); authority == nil || d.hasOtherSigner(authority) {
		return nil
	}
	content, err := os.ReadFile(d.getPath(authorityDirectoryName, signingKeyFileName))
	if err != nil {
		return err
	}
	return fileutil.WriteFile(d.getPath(authorityDirectoryName, previousKeyFileName), content)
}

// RemoveOldAuthorities leaves only the newest authority trusted. It fails while
// a role's certificate depends on another one.
func (d Directory) RemoveOldAuthorities() error {
	return d.runLocked(func() error {
		authority, err := d.loadAuthority()
		if err != nil {
			return err
		}
		if err := d.checkSigner(authority); err != nil {
			return fmt.Errorf("run lodestar certs renew, and distribute the result, first: %w", err)
		}
		return d.writeCopies(pki.TrustFileName, authority.GetCertificatePEM(), operatorDirectoryName)
	})
}

// replaceAuthority stores the new key last, so that an interruption leaves no signer that is not trusted.
func (d Directory) replaceAuthority(alsoTrusted []byte) error {
	content, err := pki.GenerateAuthority()
	if err != nil {
		return err
	}
	authority, err := pki.ParseAuthority(content)
	if err != nil {
		return err
	}
	if err := d.writeCopies(pki.TrustFileName, append(alsoTrusted, authority.GetCertificatePEM()...), operatorDirectoryName); err != nil {
		return err
	}
	return fileutil.WriteFile(d.getPath(authorityDirectoryName, signingKeyFileName), content)
}

func (d Directory) loadAuthority() (*pki.Authority, error) {
	return readAuthority(d.getPath(authorityDirectoryName, signingKeyFileName))
}

func readAuthority(path string) (*pki.Authority, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	authority, err := pki.ParseAuthority(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return authority, nil
}

func writeCertificates(authority *pki.Authority, role pki.Role, hosts []string, validity time.Duration, outputDirectory string) error {
	roleCertificate, err := authority.IssueRoleCertificate(role, validity)
	if err != nil {
		return err
	}
	serverCertificate, err := authority.IssueServerCertificate(hosts, validity)
	if err != nil {
		return err
	}
	return errors.Join(
		fileutil.WriteFile(filepath.Join(outputDirectory, pki.RoleCertificateFileName), roleCertificate),
		fileutil.WriteFile(filepath.Join(outputDirectory, pki.ServerCertificateFileName), serverCertificate),
	)
}
