package frontend_test

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"

	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestSmallestNodeAnswersTheLargestHTTPBatch(t *testing.T) {
	s := startKeyServer(t, math.MaxInt)
	writer, client := s.connect(s.respAddress), s.connect(s.httpAddress)
	writer.expectOK(authCommand)
	for _, key := range "abcd" {
		writer.expectOK(fmt.Sprintf("*3\r\n$3\r\nSET\r\n$1\r\n%c\r\n$1048576\r\n%s\r\n", key, strings.Repeat("v", 1<<20)))
	}
	_, _ = io.WriteString(client, "GET /v1/batch?key=a&key=b&key=c&key=d HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer secret\r\n\r\n")
	response, err := http.ReadResponse(client.reader, nil)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	var symptom error
	if refusedCount := strings.Count(string(body), quota.Refusal.Reason); refusedCount > 0 {
		symptom = fmt.Errorf("refused key count = %d, expected 0", refusedCount)
	}
	knownissue.ExpectFailure(t, symptom)
}
