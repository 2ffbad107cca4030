package harness

import (
	"context"
	"errors"
	"strings"
	"testing"
)

func TestCompareAlternatesAndPrintsMediansAndRanges(t *testing.T) {
	var output strings.Builder
	env, runCount := &Env{Options: Options{Repeats: 3}, Output: &output}, 0
	measure := func(context.Context) ([]Figure, error) {
		runCount++
		return []Figure{{"keys/s", float64(100 * runCount)}}, nil
	}
	if _, err := env.Compare(t.Context(), "GET", Contender{"a", measure}, Contender{"b", measure}); err != nil {
		t.Fatal(err)
	}
	expected := "| GET | keys/s |\n| --- | ---: |\n| a | 300 (100-500) |\n| b | 400 (200-600) |\n\n"
	if output.String() != expected {
		t.Errorf("output = %q, expected %q", output.String(), expected)
	}
}

func TestCompareFailsWithAContender(t *testing.T) {
	failure := errors.New("wrong reply")
	env := &Env{Options: Options{Repeats: 1}}
	_, err := env.Compare(t.Context(), "GET", Contender{"a", func(context.Context) ([]Figure, error) { return nil, failure }})
	if !errors.Is(err, failure) {
		t.Errorf("error = %v, expected %v", err, failure)
	}
}

func TestFormatNumber(t *testing.T) {
	for value, expected := range map[float64]string{0: "0", 0.012345: "0.0123", 1.5: "1.50", 99.9962: "99.9962", 100: "100", 12345.6: "12346"} {
		if actual := FormatNumber(value); actual != expected {
			t.Errorf("FormatNumber(%v) = %q, expected %q", value, actual, expected)
		}
	}
}
