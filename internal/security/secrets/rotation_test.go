package secrets

import (
	"crypto/x509"
	"os"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestDirectoryIssuedBeforeRenewalIsTrustedByOldPeers(t *testing.T) {
	directory, outputDirectory := createDirectory(t), t.TempDir()
	content, err := os.ReadFile(directory.GetTrustPath())
	expectError(t, err, "")
	oldTrust := x509.NewCertPool()
	oldTrust.AppendCertsFromPEM(content)
	expectError(t, directory.AddAuthority(), "")
	expectError(t, directory.IssueRoleDirectory(pki.RoleCache, nil, time.Hour, outputDirectory), "")
	_, symptom := pki.LoadIdentityWithTrust(outputDirectory, pki.RoleCache, oldTrust)
	if symptom != nil {
		expectError(t, symptom, "unknown authority")
	}
	knownissue.ExpectFailure(t, symptom)
}
