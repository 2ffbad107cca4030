package daemon

import (
	"strings"
	"testing"

	"example.com/lodestar/internal/security/auth"
)

// The address is reserved for documentation, so a bind would give another error.
func TestOpenAccessIsRefusedBeforeTheAddressIsBound(t *testing.T) {
	c := &Credentials{Authenticator: auth.NewAuthenticator(auth.AccessWrite)}
	if _, err := c.Listen("192.0.2.1:0"); err == nil || !strings.Contains(err.Error(), "expected a loopback address") {
		t.Errorf("err = %v, expected a refusal of the address", err)
	}
}
