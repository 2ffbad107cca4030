package host

import "testing"

func TestPeakReadsSlidesOverSecondBoundaries(t *testing.T) {
	for _, test := range []struct {
		counts   [][2]int64
		expected int64
	}{
		{nil, 0},
		{[][2]int64{{500, 3}, {1499, 4}, {9000, 5}}, 7},
		{[][2]int64{{500, 3}, {1500, 4}}, 4},
	} {
		if peak := findPeakReads(test.counts); peak != test.expected {
			t.Errorf("findPeakReads(%v) = %d, expected %d", test.counts, peak, test.expected)
		}
	}
}
