package httpapi

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// TestOpenAPIDescribesEveryResponse provokes each response that the file lists, and validates it against the file.
func TestOpenAPIDescribesEveryResponse(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml")
	if err == nil {
		err = document.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	untested := map[string]bool{}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			for status := range operation.Responses.Map() {
				untested[method+" "+path+" "+status] = true
			}
			delete(untested, method+" "+path+" default")
		}
	}

	f := startFixtureWith(t, newTestAuthenticator())
	f.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		if string(request.Key) == "invalid" {
			return frontend.Result{Status: frontend.StatusInvalid, Reason: "no table has this key"}, true
		}
		return interceptByKey(request)
	})
	f.node.Put("hit", "\x00\xff")
	check := func(expectedStatus int, method, target, body string, headerPairs ...string) {
		t.Helper()
		request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+f.listener.Addr().String()+target, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer secret-w")
		request.Header.Set("Content-Type", map[string]string{http.MethodPost: formMediaType, http.MethodPut: binaryType[0]}[method])
		for pair := range slices.Chunk(headerPairs, 2) {
			request.Header.Set(pair[0], pair[1])
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		route := map[bool]string{true: listsPath, false: keysPath}[strings.HasPrefix(target, listsPath)]
		path := map[bool]string{true: batchPath, false: route + "{key}"}[strings.HasPrefix(target, batchPath)]
		item := document.Paths.Value(path)
		input := &openapi3filter.RequestValidationInput{
			Request: request, PathParams: map[string]string{"key": strings.TrimPrefix(request.URL.Path, route)},
			Route:   &routers.Route{Spec: document, Path: path, PathItem: item, Method: method, Operation: item.GetOperation(method)},
			Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
		}
		if response.StatusCode != expectedStatus || input.Route.Operation.Responses.Status(expectedStatus) == nil {
			t.Fatalf("%s %.60s: status = %d, expected %d, listed in the file", method, target, response.StatusCode, expectedStatus)
		}
		if request.Body = io.NopCloser(strings.NewReader(body)); expectedStatus == http.StatusOK {
			err = openapi3filter.ValidateRequest(t.Context(), input)
		}
		if err == nil {
			err = openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
				RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Body: response.Body,
			})
		}
		if err != nil {
			t.Errorf("%s %.60s: %.500v", method, target, err)
		}
		delete(untested, fmt.Sprint(method, " ", path, " ", expectedStatus))
	}

	for _, method := range strings.Split(keyMethods, ", ") {
		check(400, method, "/v1/keys/k?ttl=1", "")
		check(401, method, "/v1/keys/k", "", "Authorization", "Bearer wrong")
		check(403, method, "/v1/keys/k", "", "Authorization", "Bearer secret-m")
		check(414, method, keysPath+strings.Repeat("k", 1025), "")
		check(421, method, "/v1/keys/foreign", "")
		check(503, method, "/v1/keys/busy", "")
		if method == http.MethodPut || method == http.MethodDelete {
			check(200, method, "/v1/keys/k", "")
			check(403, method, "/v1/keys/k", "", "Authorization", "Bearer secret-r")
			check(412, method, "/v1/keys/none", "", "If-Match", "*")
			check(504, method, "/v1/keys/lost", "")
			continue
		}
		check(200, method, "/v1/keys/hit?min_version=1&strict=true", "")
		check(200, method, "/v1/keys/old?allow_stale=true", "")
		check(304, method, "/v1/keys/hit", "", "If-None-Match", f.getEntityTag("hit", readerHeader+"\r\n"))
		check(404, method, "/v1/keys/none", "")
	}
	check(413, http.MethodPut, "/v1/keys/k", strings.Repeat("v", keyspace.MaxValueBytes+1))

	f.node.Put("list", `["hit","none","busy","foreign","invalid"]`)
	for status, key := range map[int]string{200: "list?min_version=1&strict=true", 400: "hit", 414: strings.Repeat("k", 1025), 421: "foreign", 503: "busy"} {
		check(status, http.MethodGet, listsPath+key, "")
	}
	check(401, http.MethodGet, listsPath+"list", "", "Authorization", "")
	check(403, http.MethodGet, listsPath+"list", "", "Authorization", "Bearer secret-m")

	checkBatch := func(expectedStatus int, form string, headerPairs ...string) {
		t.Helper()
		check(expectedStatus, http.MethodGet, batchPath+"?"+form, "", headerPairs...)
		check(expectedStatus, http.MethodPost, batchPath, form, headerPairs...)
	}
	checkBatch(200, "key=hit&key=none&key=busy&key=old&key=huge&key=foreign&key=invalid&allow_stale=true&strict=false")
	checkBatch(400, "key=")
	checkBatch(401, "key=hit", "Authorization", "")
	checkBatch(403, "key=hit", "Authorization", "Bearer secret-m")
	check(413, http.MethodPost, batchPath, strings.Repeat("key=k&", 5000))
	check(415, http.MethodPost, batchPath, "{}", "Content-Type", "application/json")
	defer f.occupyMemory()()
	checkBatch(503, strings.Repeat("key=k&", 1000))

	if len(untested) > 0 {
		t.Errorf("responses %q are in the file, expected a request that provokes each", slices.Sorted(maps.Keys(untested)))
	}
}
