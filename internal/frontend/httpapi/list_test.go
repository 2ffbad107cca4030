package httpapi

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/security/auth"
)

func TestListReturnsItsChildren(t *testing.T) {
	f := startFixture(t)
	f.node.Put("a//b", `["a","none","\"busy\""]`)
	f.node.Put("a", "1")
	f.node.Put("a", "2")
	f.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		return frontendtest.Refuse(time.Second, "busy"), string(request.Key) == `"busy"`
	})
	format := func(source string) string {
		return `{"version":1,"state":"fresh","source":"` + source + `","results":[{"status":200,"version":2,"state":"fresh","source":"` + source + `","key":"a","value":"Mg=="},` +
			`{"status":404,"version":0,"state":"fresh","source":"origin","key":"none"},{"status":503,"retry_after_ms":1000,"error":"busy","key":"\"busy\""}]}` + "\n"
	}
	f.connect().run(
		exchange{request: "GET /v1/lists/a//b", expectedStatus: 200, expectedBody: format("local"), expectedHeaders: map[string]string{"Content-Type": "application/json"}},
		exchange{request: "GET /v1/lists/a//b?strict=true&min_version=1", expectedStatus: 200, expectedBody: format("origin")},
		exchange{request: "GET /v1/lists/none", expectedStatus: 200, expectedBody: `{"version":0,"state":"fresh","source":"origin","results":[]}` + "\n"},
		exchange{request: "GET /v1/lists/%22busy%22", expectedStatus: 503, expectedBody: "busy"},
		exchange{request: "GET /v1/lists/a", expectedStatus: 400, expectedBody: "not a list"},
		exchange{request: "GET /v1/lists/", expectedStatus: 400, expectedBody: "/v1/lists/{key}"},
		exchange{request: "DELETE /v1/lists/a", expectedStatus: 405, expectedHeaders: map[string]string{"Allow": "GET"}},
	)
}

func TestListNeedsACredential(t *testing.T) {
	f := startFixtureWith(t, auth.NewAuthenticator(auth.AccessNone, auth.NewCredential("reader", auth.AccessRead, "secret")))
	f.connect().run(exchange{request: "GET /v1/lists/a", expectedStatus: 401})
	f.connect().run(exchange{request: "GET /v1/lists/a", header: "Authorization: Bearer secret", expectedStatus: 200, expectedBody: `{"version":0,"state":"fresh","source":"origin","results":[]}` + "\n"})
}
