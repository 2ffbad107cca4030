package gateway

import (
	"fmt"
	"testing"

	"example.com/lodestar/internal/frontend"
)

func TestAbsentKeysWithVersionsLowerSessionPriority(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	answer := makeAnswer(startHead, 0)
	answer.Exists, answer.Source = false, frontend.SourceOrigin
	for index := range frontend.MaxAbsentMissScore {
		result := f.submit(frontend.Request{Key: fmt.Append(nil, testKey, index), Session: session})
		f.answerOperation(answer)
		f.expectStatus(result, frontend.StatusOK)
	}
	if !session.IsLowPriority() {
		t.Fatal("IsLowPriority = false, expected true")
	}
}
