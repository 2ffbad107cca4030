package auth

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

var (
	reader = NewCredential("reader", AccessRead, "reader-secret")
	writer = NewCredential("writer", AccessWrite, "writer-secret")
)

func TestAuthenticateNeedsTheUsersOwnSecret(t *testing.T) {
	authenticator := NewAuthenticator(AccessNone, reader, writer)
	for credential, expected := range map[[2]string]Access{
		{"reader", "reader-secret"}: AccessRead, {"", "writer-secret"}: AccessWrite, {"default", "writer-secret"}: AccessWrite,
		{"writer", "reader-secret"}: AccessNone, {"writer", writer.Digest}: AccessNone, {"", ""}: AccessNone,
	} {
		if access := authenticator.GetGrant(credential[0], credential[1]).GetAccess(); access != expected {
			t.Errorf("Authenticate(%q) = %v, expected %v", credential, access, expected)
		}
	}
	if count := authenticator.GetFailureCount(); count != 3 {
		t.Errorf("GetFailureCount = %d, expected 3", count)
	}
}

func TestSetCredentialsUpdatesHeldGrants(t *testing.T) {
	authenticator := NewAuthenticator(AccessNone, reader, writer)
	readerGrant, writerGrant := authenticator.GetGrant("", "reader-secret"), authenticator.GetGrant("", "writer-secret")
	authenticator.SetCredentials([]Credential{NewCredential("writer", AccessRead, "writer-secret")})
	if readerGrant.GetAccess() != AccessNone || writerGrant.GetAccess() != AccessRead {
		t.Errorf("grants have %v and %v access, expected none and read", readerGrant.GetAccess(), writerGrant.GetAccess())
	}
}

func TestRequireChecksAccess(t *testing.T) {
	for _, test := range []struct {
		anonymous, required Access
		header              string
		expectedStatus      int
	}{
		{AccessNone, AccessRead, "", http.StatusUnauthorized},
		{AccessNone, AccessRead, "bearer reader-secret", http.StatusOK},
		{AccessNone, AccessRead, "Basic cmVhZGVyOnJlYWRlci1zZWNyZXQ=", http.StatusOK},
		{AccessNone, AccessRead, "Digest reader-secret", http.StatusUnauthorized},
		{AccessNone, AccessWrite, "Bearer reader-secret", http.StatusForbidden},
		{AccessWrite, AccessWrite, "", http.StatusOK},
		{AccessWrite, AccessRead, "Bearer wrong", http.StatusUnauthorized},
		{AccessWrite, AccessAdmin, "", http.StatusUnauthorized},
	} {
		request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", test.header)
		NewAuthenticator(test.anonymous, reader).Require(test.required, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(response, request)
		if response.Code != test.expectedStatus {
			t.Errorf("%+v: status = %d", test, response.Code)
		}
	}
}

func TestPartlyWrittenFileIsAnError(t *testing.T) {
	expected := []Credential{reader, writer}
	content, err := EncodeCredentials(expected)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), FileName)
	for size := range len(content) + 1 {
		if err := os.WriteFile(path, content[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		credentials, err := LoadCredentials(path)
		if isComplete := size >= len(content)-1; (err == nil) != isComplete || isComplete && !slices.Equal(credentials, expected) {
			t.Fatalf("with %d of %d bytes, LoadCredentials = %v, %v", size, len(content), credentials, err)
		}
	}
}
