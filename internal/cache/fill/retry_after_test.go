package fill

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
)

func TestRefusalsOfAnOutageDoNotExtendTheBudgetsRetryAfter(t *testing.T) {
	var limit missLimit
	limit.recordRefusal(1, 0, frontend.Result{Reason: "origin is unavailable", RetryAfter: time.Second})
	for range 5000 {
		limit.admitMiss(1, 0, 1)
	}
	limit.recordRefusal(2, 0, frontend.Result{Code: frontend.RefusalOverBudget, Reason: frontend.ReasonOverBudget, RetryAfter: time.Second})
	if mean := limit.getMeanRetryAfter(); mean != time.Second {
		t.Errorf("the mean retry-after is %v, expected admission's 1s", mean)
	}
}

func TestOutageRetryAfterDoesNotExceedThatOfAdmission(t *testing.T) {
	const admissionDelay = 1500 * time.Millisecond
	limit, random := missLimit{refusal: frontend.Result{Reason: "origin is unavailable", RetryAfter: admissionDelay}}, rand.New(rand.NewPCG(1, 1))
	for range 100 {
		if delay := limit.drawRetryAfter(random); delay < admissionDelay/2 || delay > admissionDelay {
			t.Fatalf("retry-after = %v, expected %v to %v", delay, admissionDelay/2, admissionDelay)
		}
	}
}
