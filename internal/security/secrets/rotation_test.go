package secrets

import (
	"crypto/x509"
	"os"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/testsize"
)

func TestIssuedDirectoryFollowsStepsOfRotation(t *testing.T) {
	testsize.SkipIfShort(t)
	directory, outputDirectory := createDirectory(t), t.TempDir()
	readTrust := func() *x509.CertPool {
		content, err := os.ReadFile(directory.GetTrustPath())
		expectError(t, err, "")
		trust := x509.NewCertPool()
		trust.AppendCertsFromPEM(content)
		return trust
	}
	issueAndVerify := func(trust *x509.CertPool) error {
		expectError(t, directory.IssueRoleDirectory(pki.RoleCache, nil, time.Hour, outputDirectory), "")
		_, err := pki.LoadIdentityWithTrust(outputDirectory, pki.RoleCache, trust)
		return err
	}
	for range 2 {
		oldTrust := readTrust()
		for range 2 {
			expectError(t, directory.AddAuthority(), "")
			expectError(t, issueAndVerify(oldTrust), "")
		}
		expectError(t, directory.RenewCertificates(nil, time.Hour), "")
		expectError(t, issueAndVerify(oldTrust), "unknown authority")
		expectError(t, directory.RemoveOldAuthorities(), "")
		expectError(t, issueAndVerify(readTrust()), "")
	}

	// The first release's add-ca kept no previous key.
	expectError(t, directory.AddAuthority(), "")
	expectError(t, os.Remove(directory.getPath(authorityDirectoryName, previousKeyFileName)), "")
	expectError(t, directory.IssueRoleDirectory(pki.RoleCache, nil, time.Hour, outputDirectory), "certs renew")
}
