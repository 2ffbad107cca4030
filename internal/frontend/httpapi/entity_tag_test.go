package httpapi

import (
	"io"
	"net/http"
	"testing"
)

func (f *fixture) getEntityTag(key, header string) string {
	client := f.connect()
	_, _ = io.WriteString(client.socket, "GET "+keysPath+key+" HTTP/1.1\r\nHost: node\r\n"+header+"\r\n")
	response, err := http.ReadResponse(client.reader, nil)
	if err != nil {
		f.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.Header.Get("ETag")
}

// A fleet that is created again at the same URL reuses versions.
func TestEntityTagOfOtherBytesDoesNotMatch(t *testing.T) {
	earlier, later := startFixture(t), startFixture(t)
	earlier.node.Put("k", "19.99")
	later.node.Put("k", "20.00")
	header := "If-None-Match: " + earlier.getEntityTag("k", "")
	earlier.connect().run(exchange{request: "GET /v1/keys/k", header: header, expectedStatus: 304})
	later.connect().run(exchange{request: "GET /v1/keys/k", header: header, expectedStatus: 200, expectedBody: "20.00"})
}

// The origin may store other bytes than it was sent, as PostgreSQL does when it rounds a number.
func TestWriteHasNoEntityTag(t *testing.T) {
	startFixture(t).connect().run(exchange{
		request: "PUT /v1/keys/k", body: "19.999", expectedStatus: 200, expectedHeaders: map[string]string{"Lodestar-Version": "1", "ETag": ""},
	})
}
