package secrets

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
)

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error = %v, expected %q", err, expectedText)
	}
}

func createDirectory(t *testing.T) Directory {
	t.Helper()
	directory := Directory(filepath.Join(t.TempDir(), "secrets"))
	expectError(t, directory.Create(Hosts{pki.RoleCache: {"*.cache.example", "10.1.0.0/30"}}), "")
	return directory
}

func TestCreateRunsOnceAndKeepsFilesPrivate(t *testing.T) {
	directory := createDirectory(t)
	if err := directory.Create(nil); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("second Create = %v, expected fs.ErrExist", err)
	}
	expectError(t, filepath.Walk(string(directory), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v, expected access for its owner only", path, info.Mode())
		}
		return err
	}), "")
	_, err := pki.LoadIdentity(directory.GetRolePath(pki.RoleCache), pki.RoleOrigin)
	expectError(t, err, "valid for cache.role")
}

func TestServerCertificateCoversItsHostsAndNoRole(t *testing.T) {
	directory, output := createDirectory(t), t.TempDir()
	expectError(t, directory.IssueRoleDirectory(pki.RoleCache, []string{"*.cache.example", "10.1.0.0/30"}, time.Hour, output), "")
	identity, err := pki.LoadIdentity(output, pki.RoleCache)
	expectError(t, err, "")
	certificate := identity.ClientServer.Certificates[0].Leaf
	for host, isCovered := range map[string]bool{"a.cache.example": true, "10.1.0.3": true, pki.ServerName: true, "10.1.0.4": false} {
		if err := certificate.VerifyHostname(host); (err == nil) != isCovered {
			t.Errorf("VerifyHostname(%q) = %v, expected coverage to be %v", host, err, isCovered)
		}
	}
	if role := pki.GetCertificateRole(certificate); role != "" || time.Until(identity.ExpiresAt) > time.Hour {
		t.Errorf("role is %q and expiry is %v, expected no role and an hour", role, identity.ExpiresAt)
	}
}

func TestOldAuthorityIsRemovedOnlyAfterRenewal(t *testing.T) {
	directory, oldMachine := createDirectory(t), t.TempDir()
	expectError(t, directory.IssueRoleDirectory(pki.RoleLog, nil, time.Hour, oldMachine), "")
	checkOldMachine := func() error {
		trust, err := pki.LoadTrust(directory.GetTrustPath())
		expectError(t, err, "")
		_, err = pki.LoadIdentityWithTrust(oldMachine, pki.RoleLog, trust)
		return err
	}
	expectError(t, directory.AddAuthority(), "")
	expectError(t, directory.RemoveOldAuthorities(), "certs renew")
	expectError(t, directory.RenewCertificates(nil, time.Hour), "")
	expectError(t, checkOldMachine(), "")
	expectError(t, directory.RemoveOldAuthorities(), "")
	expectError(t, checkOldMachine(), "unknown authority")
	content, err := os.ReadFile(directory.GetTrustPath())
	expectError(t, err, "")
	if _, err := tls.X509KeyPair(content, content); err == nil {
		t.Fatal("ca.pem contains the signing key")
	}
}

func TestCredentialsRotateAndAnAdministratorRemains(t *testing.T) {
	directory := createDirectory(t)
	second := auth.NewCredential("app", auth.AccessWrite, "second")
	expectError(t, directory.AddCredential(auth.NewCredential("app", auth.AccessWrite, "first")), "")
	expectError(t, directory.AddCredential(second), "")
	expectError(t, directory.AddCredential(auth.NewCredential("other", auth.AccessRead, "second")), "already a secret")
	expectError(t, directory.AddCredential(auth.NewCredential("a b", auth.AccessRead, "third")), `user is "a b"`)
	expectError(t, directory.RemoveCredentials("nobody", 0), "has no credential")
	expectError(t, directory.RemoveCredentials(OperatorUser, 0), "last credential with admin access")
	expectError(t, directory.RemoveCredentials("app", 1), "")
	credentials, err := auth.LoadCredentials(filepath.Join(directory.GetRolePath(pki.RoleCache), auth.FileName))
	if err != nil || len(credentials) != 3 || credentials[1].User != GatewayUser || credentials[2] != second {
		t.Fatalf("credentials = %v, %v, expected the operator's, the gateways' and the second", credentials, err)
	}
}

func TestParseSecretAcceptsOneLineAndNeverQuotesIt(t *testing.T) {
	const expected = "sixteen or more characters"
	if secret, err := ParseSecret([]byte("\ufeff" + expected + "\r\n\r\n")); err != nil || secret != expected {
		t.Errorf("ParseSecret = %q, %v, expected %q", secret, err, expected)
	}
	for _, content := range []string{"sixteen", expected + "\n" + expected} {
		if _, err := ParseSecret([]byte(content)); err == nil || strings.Contains(err.Error(), "sixteen") {
			t.Errorf("ParseSecret(%q) error = %v, expected one without the secret", content, err)
		}
	}
}
