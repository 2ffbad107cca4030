package loadgen

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"math/rand/v2"
)

// zipfSampler draws items whose popularity follows Zipf's law, in constant time
// and memory. Unlike rand.Zipf, it accepts exponents of 1 and below.
//
// Ranks are drawn by rejection-inversion (Hörmann and Derflinger, 1996): invert
// the integral of the density x^-exponent, round to a rank, and accept if the
// draw falls in a part of that rank's interval whose area is exactly rank^-exponent.
type zipfSampler struct {
	itemCount           uint64
	exponent            float64
	firstArea, lastArea float64
	// A draw that is at most squeeze below its rank is accepted at every rank.
	squeeze float64
	// stride and offset define the bijection from ranks to items.
	stride, offset uint64
}

func newZipfSampler(itemCount uint64, exponent float64, seed uint64) *zipfSampler {
	z := &zipfSampler{itemCount: itemCount, exponent: exponent}
	z.firstArea = z.integrate(1.5) - 1
	z.lastArea = z.integrate(float64(itemCount) + 0.5)
	z.squeeze = 2 - z.invertIntegral(z.integrate(2.5)-math.Pow(2, -exponent))
	// A stride near the golden ratio spreads any run of ranks evenly over the
	// items, and one that is coprime to itemCount reaches each item once.
	z.stride = uint64(float64(itemCount) / math.Phi)
	for getGreatestCommonDivisor(z.stride, itemCount) != 1 {
		z.stride++
	}
	z.offset = rand.New(rand.NewPCG(seed, itemCount)).Uint64N(itemCount)
	return z
}

func (z *zipfSampler) drawItem(random *rand.Rand) uint64 { return z.getItem(z.drawRank(random)) }

// drawRank returns a rank from 1 to itemCount.
func (z *zipfSampler) drawRank(random *rand.Rand) uint64 {
	for {
		area := z.firstArea + random.Float64()*(z.lastArea-z.firstArea)
		x := z.invertIntegral(area)
		rank := min(max(math.Round(x), 1), float64(z.itemCount))
		if rank-x <= z.squeeze || area >= z.integrate(rank+0.5)-math.Pow(rank, -z.exponent) {
			return uint64(rank)
		}
	}
}

func (z *zipfSampler) getItem(rank uint64) uint64 {
	high, low := bits.Mul64(rank, z.stride)
	return (bits.Rem64(high, low, z.itemCount) + z.offset) % z.itemCount
}

// NewZipfShares returns a function that gives the share of a generator's draws that select an item below
// itemCount, at the default exponent.
func NewZipfShares(itemCount, seed uint64) func(item uint64) float64 {
	z := newZipfSampler(itemCount, defaultZipfExponent, seed)
	inverseStride := new(big.Int).ModInverse(new(big.Int).SetUint64(z.stride), new(big.Int).SetUint64(itemCount)).Uint64()
	return func(item uint64) float64 {
		high, low := bits.Mul64(item+itemCount-z.offset, inverseStride)
		rank := cmp.Or(bits.Rem64(high, low, itemCount), itemCount)
		return math.Pow(float64(rank), -z.exponent) / (z.lastArea - z.firstArea)
	}
}

// integrate returns the integral of t^-exponent from 1 to x.
func (z *zipfSampler) integrate(x float64) float64 {
	power := 1 - z.exponent
	if power == 0 {
		return math.Log(x)
	}
	return math.Expm1(power*math.Log(x)) / power
}

func (z *zipfSampler) invertIntegral(area float64) float64 {
	power := 1 - z.exponent
	if power == 0 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(power*area) / power)
}

func getGreatestCommonDivisor(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
