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
		for _, role := range pki.Roles {
			if err := d.writeCertificates(role, hosts[role], validity, d.GetRolePath(role)); err != nil {
				return err
			}
		}
		return nil
	})
}

// GetSigner returns the name of the newest authority, and whether a role's certificate is still from another.
func (d Directory) GetSigner() (name string, needsRenewal bool, err error) {
	err = d.runLocked(func() error {
		authority, err := d.loadAuthority()
		if err == nil {
			// An expired certificate gives another error: it must be renewable while it keeps the fleet unreachable.
			_, needsRenewal = errors.AsType[x509.UnknownAuthorityError](d.checkSigner(authority))
			name = authority.GetName()
		}
		return err
	})
	return name, needsRenewal, err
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

// AddAuthority creates an authority that signs from now on. The earlier ones stay trusted.
func (d Directory) AddAuthority() error {
	return d.runLocked(func() error {
		trusted, err := os.ReadFile(d.getPath(authorityDirectoryName, pki.TrustFileName))
		if err != nil {
			return err
		}
		return d.replaceAuthority(trusted)
	})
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
	path := d.getPath(authorityDirectoryName, signingKeyFileName)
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

func (d Directory) writeCertificates(role pki.Role, hosts []string, validity time.Duration, outputDirectory string) error {
	authority, err := d.loadAuthority()
	if err != nil {
		return err
	}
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
