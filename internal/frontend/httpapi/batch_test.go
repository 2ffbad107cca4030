package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/auth"
)

const formHeader = "Content-Type: " + formMediaType

func interceptByKey(request *frontend.Request) (frontend.Result, bool) {
	switch key := string(request.Key); {
	case key == "old" && request.AllowsStale:
		return frontend.Result{Status: frontend.StatusOK, Exists: true, IsStale: true, Version: 3, Value: []byte("o")}, true
	case key == "old", key == "busy":
		return frontendtest.Refuse(40*time.Millisecond, `"over" budget`), true
	case key == "foreign":
		return frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalWrongShard, Reason: frontend.ReasonWrongShard}, true
	case key == "huge":
		return frontend.Result{Status: frontend.StatusOK, Exists: true, Value: make([]byte, maxBatchValueBytes+1)}, true
	case key == "lost":
		return frontend.Result{Status: frontend.StatusUnknown, Reason: "no acknowledgement"}, true
	}
	return frontend.Result{}, false
}

// occupyMemory leaves 256 KiB of the limit, and the headroom for small reservations.
func (f *fixture) occupyMemory() (release func()) {
	size := int(f.bufferLimit.GetAvailableBytes()-f.bufferLimit.GetLimitBytes()/16) - 256<<10
	f.bufferLimit.Reserve(size)
	return func() { f.bufferLimit.Release(size) }
}

type batchResult struct {
	Status int
	Value  []byte
}

func (f *fixture) readBatch(keys ...string) []batchResult {
	response, err := http.PostForm("http://"+f.listener.Addr().String()+batchPath, url.Values{"key": keys})
	if err != nil {
		f.t.Error(err)
		return nil
	}
	defer response.Body.Close()
	var body struct{ Results []batchResult }
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil || len(body.Results) != len(keys) {
		f.t.Errorf("status = %d with %d results, error = %v, expected %d results", response.StatusCode, len(body.Results), err, len(keys))
	}
	return body.Results
}

func TestBatchResults(t *testing.T) {
	f := startFixture(t)
	f.node.Put("hit", "h")
	f.node.Put("a b&\xff", "")
	f.node.SetInterceptor(interceptByKey)
	const (
		hit     = `{"status":200,"version":1,"state":"fresh","source":"local","value":"aA=="}`
		empty   = `{"status":200,"version":1,"state":"fresh","source":"local","value":""}`
		absent  = `{"status":404,"version":0,"state":"fresh","source":"origin"}`
		stale   = `{"status":200,"version":3,"state":"stale","source":"local","value":"bw=="}`
		refused = `{"status":503,"retry_after_ms":40,"error":"\"over\" budget"}`
	)
	client := f.connect()
	for form, results := range map[string][]string{
		"key=hit&key=none&key=old&key=hit&key=a+b%26%ff": {hit, absent, refused, hit, empty},
		"key=old&allow_stale=true&key=busy":              {stale, refused},
		"strict=true&key=hit":                            {strings.Replace(hit, "local", "origin", 1)},
	} {
		expectedBody := `{"results":[` + strings.Join(results, ",") + "]}\n"
		expectedHeaders := map[string]string{"Content-Type": "application/json", "Cache-Control": "no-store"}
		client.run(
			exchange{request: "GET /v1/batch?" + form, expectedStatus: 200, expectedBody: expectedBody, expectedHeaders: expectedHeaders},
			exchange{request: "POST /v1/batch", header: formHeader + "; charset=utf-8", body: form, expectedStatus: 200, expectedBody: expectedBody},
		)
	}
}

func TestBatchMissesWaitConcurrentlyAndRepeatsAreReadOnce(t *testing.T) {
	f := startFixture(t)
	f.node.Put("a", "old")
	f.node.Evict("a")
	f.node.SetHolding(true)
	replies := make(chan []batchResult)
	go func() { replies <- f.readBatch("a", "b", "a") }()
	held := f.node.TakeHeld(t, 2)
	f.node.Complete(held[1], held[0])
	if extraCount := f.node.GetHeldCount(); extraCount > 0 {
		f.node.Complete(f.node.TakeHeld(t, extraCount)...)
		t.Errorf("counts = %+v, expected one request per distinct key", f.node.GetCounts())
	}
	if results := <-replies; fmt.Sprint(results) != fmt.Sprint([]batchResult{{200, []byte("old")}, {404, nil}, {200, []byte("old")}}) {
		t.Errorf("results = %v, expected old, absent and old", results)
	}
}

func TestLargestBatch(t *testing.T) {
	f := startFixture(t)
	keys := make([]string, keyspace.MaxKeysPerCommand)
	getValue := func(index int) string { return strings.Repeat(keys[index], index%50+index%1000/999*2000) }
	for index := range keys {
		keys[index] = fmt.Sprint("key", index)
		if f.node.Put(keys[index], getValue(index)); index%3 == 0 {
			f.node.Evict(keys[index])
		}
	}
	for index, result := range f.readBatch(keys...) {
		if result.Status != 200 || string(result.Value) != getValue(index) {
			t.Fatalf("result %d = %d %.50q, expected 200 %.50q", index, result.Status, result.Value, getValue(index))
		}
	}
}

func TestBatchValuesAreBounded(t *testing.T) {
	f := startFixtureWithLimit(t, auth.NewAuthenticator(auth.AccessWrite), 2*maxBatchValueBytes)
	value := strings.Repeat("v", keyspace.MaxValueBytes)
	for _, key := range strings.Split("abcde", "") {
		f.node.Put(key, value)
	}
	f.node.Put("small", "v")
	f.node.Evict("d", "e")
	for index, result := range f.readBatch("a", "b", "c", "d", "e") {
		if isExpected := index < 4 && string(result.Value) == value || index == 4 && result.Status == 413; !isExpected {
			t.Errorf("result %d has status %d and %d bytes, expected four values and then 413", index, result.Status, len(result.Value))
		}
	}
	defer f.occupyMemory()()
	if results := f.readBatch("a", "small", "e"); results[0].Status != 503 || results[1].Status != 200 || results[2].Status != 503 {
		t.Errorf("results without memory = %.99s, expected 503, 200 and 503", fmt.Sprint(results))
	}
}

func TestBadBatchRequests(t *testing.T) {
	f := startFixture(t)
	post := func(body string, expectedStatus int, expectedBody string) exchange {
		return exchange{request: "POST /v1/batch", header: formHeader, body: body, expectedStatus: expectedStatus, expectedBody: expectedBody}
	}
	f.connect().run(
		post("", 400, "no key"),
		post("key=a&key=", 400, "key 2 is empty"),
		post("keys=a", 400, `"keys" is unknown, expected key, strict or allow_stale`),
		post("\xef\xbb\xbfkey=a", 400, `"\ufeffkey" is unknown`),
		post("key=a\r\n", 400, "line break at byte 5"),
		post("key=%zz", 400, "malformed"),
		post("key=a&min_version=1", 400, "versions are per key"),
		post("key=a&strict=1", 400, "expected true or false"),
		post("key="+strings.Repeat("k", 1025), 400, "is 1025, which exceeds the limit of 1024"),
		post(strings.Repeat("key=k&", 4096)+"key=k", 413, "is 4097, which exceeds the limit of 4096"),
		post(strings.Repeat("k", keyspace.MaxValueBytes+1), 413, "body size in bytes is 1048577"),
		exchange{request: "POST /v1/batch?strict=true", header: formHeader, body: "key=a", expectedStatus: 400, expectedBody: "no query"},
		exchange{request: "POST /v1/batch", header: "Content-Type: application/json", body: "{}", expectedStatus: 415, expectedBody: formMediaType},
		exchange{request: "GET /v1/batch?key=a", body: "key=b", expectedStatus: 400, expectedBody: "no body"},
		exchange{request: "PUT /v1/batch", expectedStatus: 405, expectedHeaders: map[string]string{"Allow": batchMethods}},
	)
	if counts := f.node.GetCounts(); counts != (frontendtest.Counts{}) {
		t.Errorf("counts = %+v, expected that no request reaches the node", counts)
	}
}
