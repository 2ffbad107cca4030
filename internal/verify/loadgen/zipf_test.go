package loadgen

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestZipfMatchesExactDistribution(t *testing.T) {
	const itemCount, drawCount = 50, 200_000
	for _, exponent := range []float64{0.5, 0.99, 1, 1.2, 3} {
		sampler, random := newZipfSampler(itemCount, exponent, 1), rand.New(rand.NewPCG(1, 2))
		var counts, weights [itemCount + 1]float64
		var totalWeight, chiSquare float64
		for range drawCount {
			counts[sampler.drawRank(random)]++
		}
		for rank := 1; rank <= itemCount; rank++ {
			weights[rank] = math.Pow(float64(rank), -exponent)
			totalWeight += weights[rank]
		}
		for rank := 1; rank <= itemCount; rank++ {
			expected := drawCount * weights[rank] / totalWeight
			chiSquare += (counts[rank] - expected) * (counts[rank] - expected) / expected
		}
		// 85.4 is the 99.9th percentile for 49 degrees of freedom.
		if chiSquare > 85.4 {
			t.Errorf("exponent %v: chi-square is %.1f, expected at most 85.4", exponent, chiSquare)
		}
	}
}

func TestZipfWithBillionsOfItems(t *testing.T) {
	const itemCount, drawCount = 4_000_000_000, 200_000
	// The Euler-Maclaurin sum of rank^-0.99, where zeta(0.99) = -99.4235.
	sumWeights := func(count float64) float64 { return math.Pow(count, 0.01)/0.01 - 99.4235 }
	sampler, random := newZipfSampler(itemCount, 0.99, 1), rand.New(rand.NewPCG(1, 2))
	var topCount, tailCount float64
	for range drawCount {
		if rank := sampler.drawRank(random); rank == 1 {
			topCount++
		} else if rank > itemCount/2 {
			tailCount++
		}
	}
	for count, expectedShare := range map[float64]float64{topCount: 1 / sumWeights(itemCount), tailCount: 1 - sumWeights(itemCount/2)/sumWeights(itemCount)} {
		if share := count / drawCount; math.Abs(share/expectedShare-1) > 0.05 {
			t.Errorf("share is %v, expected %v", share, expectedShare)
		}
	}
}

func TestRanksMapToItemsBijectively(t *testing.T) {
	for _, itemCount := range []uint64{1, 2, 3, 30, 1024, 30030} {
		sampler, isSeen := newZipfSampler(itemCount, 0.99, 7), make([]bool, itemCount)
		for rank := range itemCount {
			item := sampler.getItem(rank + 1)
			if isSeen[item] {
				t.Fatalf("item count %d: item %d has two ranks", itemCount, item)
			}
			isSeen[item] = true
		}
	}
}

func TestHotItemsAreSpread(t *testing.T) {
	for _, itemCount := range []uint64{100_000, 1 << 40} {
		sampler := newZipfSampler(itemCount, 0.99, 7)
		var tenths [10]int
		for rank := range uint64(100) {
			tenths[sampler.getItem(rank+1)*10/itemCount]++
		}
		for _, count := range tenths {
			if count < 8 || count > 12 {
				t.Fatalf("item count %d: the 100 hottest items fall into tenths %v, expected about 10 each", itemCount, tenths)
			}
		}
	}
}

func TestZipfSharesMatchTheDraws(t *testing.T) {
	const itemCount, drawCount, seed = 100, 200_000, 7
	sampler, getShare, random := newZipfSampler(itemCount, defaultZipfExponent, seed), NewZipfShares(itemCount, seed), rand.New(rand.NewPCG(1, 2))
	var counts [itemCount]float64
	for range drawCount {
		counts[sampler.drawItem(random)]++
	}
	for item, count := range counts {
		if expected := drawCount * getShare(uint64(item)); math.Abs(count-expected) > 5*math.Sqrt(expected) {
			t.Errorf("item %d was drawn %.0f times, expected about %.0f", item, count, expected)
		}
	}
}
