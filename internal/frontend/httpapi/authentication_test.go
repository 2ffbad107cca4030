package httpapi

import (
	"encoding/base64"
	"testing"

	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/security/auth"
)

const readerHeader, writerHeader = "Authorization: Bearer secret-r", "Authorization: Bearer secret-w"

func newTestAuthenticator() *auth.Authenticator {
	return auth.NewAuthenticator(auth.AccessNone, auth.NewCredential("prometheus", auth.AccessMonitor, "secret-m"),
		auth.NewCredential("reader", auth.AccessRead, "secret-r"), auth.NewCredential("writer", auth.AccessWrite, "secret-w"))
}

func TestEveryRouteNeedsCredential(t *testing.T) {
	f := startFixtureWith(t, newTestAuthenticator())
	f.node.Put("k", "v")
	for _, request := range []string{"GET /v1/keys/k", "HEAD /v1/keys/k", "PUT /v1/keys/k", "DELETE /v1/keys/k", "POST /v1/keys/k", "GET /v1/keys/a/../k",
		"GET /v1/batch?key=k", "POST /v1/batch",
	} {
		for _, header := range []string{"", "Authorization: Bearer secret-x"} {
			f.connect().run(exchange{request: request, header: header, expectedStatus: 401, expectedHeaders: map[string]string{"Lodestar-Version": ""}})
		}
	}
	if counts := f.node.GetCounts(); counts != (frontendtest.Counts{}) {
		t.Errorf("counts = %+v, expected that no request reaches the node", counts)
	}
}

func TestAccessLevels(t *testing.T) {
	authenticator := newTestAuthenticator()
	client := startFixtureWith(t, authenticator).connect()
	client.run(
		exchange{request: "PUT /v1/keys/k", header: writerHeader, body: "v", expectedStatus: 200},
		exchange{request: "PUT /v1/keys/k", header: readerHeader, body: "w", expectedStatus: 403},
		exchange{request: "GET /v1/keys/k", header: "Authorization: Bearer secret-m", expectedStatus: 403, expectedBody: "has monitor access, expected read"},
		exchange{request: "GET /v1/batch?key=k", header: "Authorization: Bearer secret-m", expectedStatus: 403},
		exchange{request: "DELETE /v1/keys/k", header: readerHeader, expectedStatus: 403},
		exchange{request: "GET /v1/keys/k", header: readerHeader, expectedStatus: 200, expectedBody: "v"},
		exchange{
			request: "GET /v1/keys/k", header: "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte("reader:secret-r")),
			expectedStatus: 200, expectedBody: "v",
		},
	)
	authenticator.SetCredentials(nil)
	client.run(exchange{request: "GET /v1/keys/k", header: readerHeader, expectedStatus: 401})
}
