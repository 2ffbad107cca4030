package client

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/security/auth"
)

var (
	oldCredential    = auth.NewCredential("shop", auth.AccessWrite, "old")
	newCredential    = auth.NewCredential("shop", auth.AccessWrite, "new")
	readerCredential = auth.NewCredential("report", auth.AccessRead, "token")
)

func (f *virtualFleet) requireCredentials(credentials ...auth.Credential) *auth.Authenticator {
	authenticator := auth.NewAuthenticator(auth.AccessNone, credentials...)
	for _, node := range f.nodes {
		node.authenticator = authenticator
	}
	return authenticator
}

func TestNewReportsWrongCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 1)
		fleet.requireCredentials(oldCredential)
		for _, password := range []string{"", "wrong-secret"} {
			_, err := New(t.Context(), Options{Addrs: []string{"r0-0:7400"}, Dial: fleet.dial, Password: password})
			if rejection := requireErrorType[*AuthError](t, err); !strings.HasPrefix(rejection.Reason, "WRONGPASS") || strings.Contains(err.Error(), "secret") {
				t.Errorf("error = %v, expected the node's reason and no password", err)
			}
		}
	})
}

func TestReadOnlyAndRevokedCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 2)
		authenticator := fleet.requireCredentials(readerCredential)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		client := fleet.connectClient(Options{Password: "token"})
		requireAnswerFrom(t, client, key, "r0-0")
		_, err := client.Set(t.Context(), key, make([]byte, 64<<10))
		_ = requireErrorType[*AuthError](t, err)
		_, err = client.Delete(t.Context(), key)
		_ = requireErrorType[*AuthError](t, err)
		if count := fleet.countSubmissions(); count != 0 {
			t.Errorf("submission count = %d, expected 0", count)
		}

		authenticator.SetCredentials(nil)
		if result, err := client.Get(t.Context(), key); err == nil {
			t.Errorf("Get = %+v after the revocation, expected an error", result)
		}
		time.Sleep(settleTime)
		_, err = client.Get(t.Context(), key)
		_ = requireErrorType[*AuthError](t, err)
	})
}

func TestRotationFailsNoOperation(t *testing.T) {
	for _, nodesPerRegion := range []int{1, 4} {
		synctest.Test(t, func(t *testing.T) {
			fleet := startFleet(t, min(nodesPerRegion, 2), nodesPerRegion)
			authenticator := fleet.requireCredentials(oldCredential, newCredential)
			client := fleet.connectClient(Options{Username: "shop", Password: "old"})
			writeFor := func(duration time.Duration) {
				for end := time.Now().Add(duration); time.Now().Before(end); {
					if _, err := client.Set(t.Context(), time.Now().String(), nil); err != nil {
						t.Fatalf("Set on %d nodes per region: %v", nodesPerRegion, err)
					}
				}
			}
			client.SetCredentials("shop", "new")
			writeFor(settleTime)
			authenticator.SetCredentials([]auth.Credential{newCredential})
			writeFor(settleTime)
		})
	}
}

func TestRejectedRotationKeepsOtherConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 3)
		fleet.requireCredentials(oldCredential)
		keys := fleet.putKeys(32)
		client := fleet.connectClient(Options{Username: "shop", Password: "old"})
		client.SetCredentials("shop", "misspelled")
		time.Sleep(settleTime)
		if _, err := client.MGet(t.Context(), keys); err != nil {
			t.Fatal(err)
		}
	})
}

func TestTLSVerifiesTheNodeName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publicKey, privateKey, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{DNSNames: []string{"r0-0"}, NotAfter: time.Now().Add(time.Hour)}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		if err != nil {
			t.Fatal(err)
		}
		certificate, _ := x509.ParseCertificate(encoded)
		config := &tls.Config{RootCAs: x509.NewCertPool()}
		config.RootCAs.AddCert(certificate)
		fleet := startFleet(t, 1, 2)
		for _, node := range fleet.nodes {
			node.tlsConfig = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}}
		}
		// The certificate does not name r0-1, so its keys go to r0-0.
		requireAnswerFrom(t, fleet.connectClient(Options{TLSConfig: config}), fleet.putKey("price", fleet.nodes[1], "1"), "r0-0")
		_, err = New(t.Context(), Options{Addrs: []string{"r0-1:7400"}, Dial: fleet.dial, TLSConfig: config})
		_ = requireErrorType[x509.HostnameError](t, err)
	})
}
