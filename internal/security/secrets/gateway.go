package secrets

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"example.com/lodestar/internal/fileutil"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
)

// GatewayUser is the user as which gateways authenticate to cache nodes.
const GatewayUser = "lodestar-gateway"

func (d Directory) getGatewayTokenPath() string {
	return d.getPath(string(pki.RoleGateway), tokenFileName)
}

// ReadGatewayToken returns the secret of GatewayUser.
func (d Directory) ReadGatewayToken() (string, error) {
	token, err := ReadSecret(d.getGatewayTokenPath())
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%w: lodestar certs renew creates it, on the machine that has secrets/authority", err)
	}
	return token, err
}

// listRoles returns every role, but not the gateway in a directory that predates that role.
func (d Directory) listRoles() []pki.Role {
	if _, err := os.Stat(d.getPath(string(pki.RoleGateway), pki.TrustFileName)); !errors.Is(err, fs.ErrNotExist) {
		return pki.Roles
	}
	return slices.DeleteFunc(slices.Clone(pki.Roles), func(role pki.Role) bool { return role == pki.RoleGateway })
}

// prepareGateway creates the gateways' directory, and a token unless they have a valid one.
func (d Directory) prepareGateway() error {
	trusted, trustError := os.ReadFile(d.getPath(authorityDirectoryName, pki.TrustFileName))
	credentials, credentialError := d.ListCredentials()
	if err := errors.Join(trustError, credentialError, os.MkdirAll(d.GetRolePath(pki.RoleGateway), 0o700)); err != nil {
		return err
	}
	if err := fileutil.WriteFile(d.getPath(string(pki.RoleGateway), pki.TrustFileName), trusted); err != nil {
		return err
	}
	token, err := d.ReadGatewayToken()
	if err != nil || !slices.Contains(credentials, auth.NewCredential(GatewayUser, auth.AccessWrite, token)) {
		token = rand.Text()
		credentials = append(credentials, auth.NewCredential(GatewayUser, auth.AccessWrite, token))
	}
	if err := fileutil.WriteFile(d.getGatewayTokenPath(), []byte(token+"\n")); err != nil {
		return err
	}
	return d.writeCredentials(credentials)
}
