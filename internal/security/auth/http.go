package auth

import (
	"context"
	"fmt"
	"net/http"
	"strings"
)

// GetRequestGrant returns the grant of the request's Bearer or Basic
// credential, or the anonymous grant if it has no Authorization header.
func (a *Authenticator) GetRequestGrant(request *http.Request) *Grant {
	header := request.Header.Get("Authorization")
	if header == "" {
		return a.anonymous
	}
	if scheme, token, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
		return a.GetGrant("", strings.TrimLeft(token, " "))
	}
	if user, password, isBasic := request.BasicAuth(); isBasic {
		return a.GetGrant(user, password)
	}
	return rejectedGrant
}

// Require passes a request to handler only if it has at least access. It answers
// 401 for a missing or wrong credential, and 403 for one with too little access.
func (a *Authenticator) Require(access Access, handler http.Handler) http.Handler {
	if access == AccessNone {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		grant := a.GetRequestGrant(request)
		switch granted := grant.GetAccess(); {
		case granted >= access:
			if observe, hasObserver := request.Context().Value(accessObserverKey{}).(func()); hasObserver {
				observe()
			}
			handler.ServeHTTP(writer, request)
		case granted == AccessNone || grant == a.anonymous:
			writer.Header()["Www-Authenticate"] = []string{`Basic realm="lodestar"`, `Bearer realm="lodestar"`}
			// An unauthenticated client does not keep one of the bounded connections.
			writer.Header().Set("Connection", "close")
			http.Error(writer, fmt.Sprintf("credential is missing or wrong, expected one with %v access", access), http.StatusUnauthorized)
		default:
			http.Error(writer, fmt.Sprintf("user %q has %v access, expected %v", grant.user, granted, access), http.StatusForbidden)
		}
	})
}

type accessObserverKey struct{}

// WithAccessObserver makes Require call observe before it serves a request of ctx that needs access.
func WithAccessObserver(ctx context.Context, observe func()) context.Context {
	return context.WithValue(ctx, accessObserverKey{}, observe)
}
