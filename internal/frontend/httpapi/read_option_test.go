package httpapi

import (
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"testing"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
)

func TestResidentKeyDoesNotAnswerStrictOrLaterVersion(t *testing.T) {
	f := startFixture(t)
	f.node.Put("a", "old")
	f.node.SetInterceptor(func(*frontend.Request) (frontend.Result, bool) {
		return frontend.Result{Status: frontend.StatusOK, Exists: true, Version: 2, Value: []byte("new")}, true
	})
	f.connect().run(
		exchange{request: "GET /v1/keys/a", expectedStatus: http.StatusOK, expectedBody: "old"},
		exchange{request: "GET /v1/keys/a?strict=true", expectedStatus: http.StatusOK, expectedBody: "new"},
		exchange{request: "GET /v1/keys/a?min_version=2", expectedStatus: http.StatusOK, expectedBody: "new"},
	)
}

func TestReceivedAtFollowsTheSend(t *testing.T) {
	f := startFixture(t)
	client, receivedAt := f.connect(), make(chan clock.Instant, 1)
	f.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		receivedAt <- request.ReceivedAt
		return frontend.Result{Status: frontend.StatusOK, Exists: true}, true
	})
	for range 3 {
		sentAt := clock.Now()
		client.run(exchange{request: "GET /v1/keys/a", expectedStatus: http.StatusOK})
		if early := sentAt.Sub(<-receivedAt); early > 0 {
			t.Errorf("ReceivedAt is %v before the send, expected after it", early)
		}
	}
}

// FuzzParseQuery checks that a query is rejected as a client error, or yields the options that it names.
func FuzzParseQuery(f *testing.F) {
	for _, query := range []string{"min_version=7&strict=true&allow_stale=false", "strict=true&strict=false", "min_version=-1", "%zz", "a;b"} {
		f.Add(query)
	}
	f.Fuzz(func(t *testing.T, query string) {
		var parsed frontend.Request
		if err := parseQuery(query, &parsed); err != nil {
			if failure, isStatus := errors.AsType[*statusError](err); !isStatus || failure.status != http.StatusBadRequest {
				t.Fatalf("error = %v, expected status 400", err)
			}
			return
		}
		values, err := url.ParseQuery(query)
		version, _ := strconv.ParseUint(values.Get("min_version"), 10, 64)
		if err != nil || uint64(parsed.MinVersion) != version ||
			parsed.IsStrict != slices.Contains(values["strict"], "true") || parsed.AllowsStale != slices.Contains(values["allow_stale"], "true") {
			t.Fatalf("request = %+v, expected the options %v (error %v)", parsed, values, err)
		}
	})
}
