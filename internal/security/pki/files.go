package pki

import (
	"os"
	"path/filepath"
)

// The files of a Kubernetes TLS secret, as cert-manager writes them. One certificate serves every port.
const (
	externalTrustFileName       = "ca.crt"
	externalCertificateFileName = "tls.crt"
	externalKeyFileName         = "tls.key"
)

// FileNames lists every file that LoadIdentity may read.
var FileNames = []string{TrustFileName, RoleCertificateFileName, ServerCertificateFileName, externalTrustFileName, externalCertificateFileName, externalKeyFileName}

// pairPaths locates a certificate, with its intermediates, and its key.
type pairPaths struct{ certificate, key string }

// FindTrustPath prefers ca.pem, which can list a second authority during a rotation, to the single one of ca.crt.
func FindTrustPath(directory string) string {
	own, external := filepath.Join(directory, TrustFileName), filepath.Join(directory, externalTrustFileName)
	if !isPresent(own) && isPresent(external) {
		return external
	}
	return own
}

// findPairPaths prefers tls.crt, so that a directory moves to another authority by gaining that file.
func findPairPaths(directory string) (role, server pairPaths) {
	if path := filepath.Join(directory, externalCertificateFileName); isPresent(path) {
		role = pairPaths{path, filepath.Join(directory, externalKeyFileName)}
		return role, role
	}
	rolePath, serverPath := filepath.Join(directory, RoleCertificateFileName), filepath.Join(directory, ServerCertificateFileName)
	return pairPaths{rolePath, rolePath}, pairPaths{serverPath, serverPath}
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
