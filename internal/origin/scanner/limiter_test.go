package scanner

import "testing"

func TestPagePermitsCoverTheOverhead(t *testing.T) {
	for _, test := range []struct {
		size                                        PageSize
		budget, expectedMinCount, expectedFullCount int
	}{
		{PageSize{MaxRowCount: 4096}, 1, 1, 4096},
		{PageSize{MaxRowCount: 4096, RowsPerSecond: 200}, 1000, 1, 20},
		{PageSize{MaxRowCount: 4096, Overhead: 63}, 40_000, 504, 4159},
		{PageSize{MaxRowCount: 4096, Overhead: 15}, 1000, 100, 4111},
		{PageSize{MaxRowCount: 4096, Overhead: 63}, 1000, 126, 4159},
		{PageSize{MaxRowCount: 4096, Overhead: 499}, 1000, 500, 4595},
		{PageSize{MaxRowCount: 2, Overhead: 63}, 40_000, 65, 65},
		{PageSize{MaxRowCount: 4096, Overhead: 63, RowsPerSecond: 200}, 40_000, 263, 263},
	} {
		if minCount, fullCount := test.size.countPermits(test.budget); minCount != test.expectedMinCount || fullCount != test.expectedFullCount {
			t.Errorf("%+v gives from %d to %d permits", test, minCount, fullCount)
		}
		if err := CheckOverhead(test.size.Overhead, test.budget); err != nil {
			t.Errorf("%+v gives the error %v, expected none", test, err)
		}
	}
}
