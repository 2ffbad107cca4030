package goclient

import (
	"context"
	"fmt"
	"math/rand/v2"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/loadgen"
)

const (
	familyCount = len(dataset.Families)
	// drawnKeyCount keeps the prepared calls small, so that they add little to
	// the collector's work.
	drawnKeyCount = 24_000
)

type workload struct {
	name                 string
	keysPerCall, keyRate int
}

// call is the keys of one read, with their expected values.
type call struct{ keys, values []string }

type readFunc func(context.Context, *call) error

func (c *call) checkValue(index int, isExpected bool, err error) error {
	if err == nil && !isExpected {
		return fmt.Errorf("value of %s is not its base value", c.keys[index])
	}
	return err
}

func drawCalls(data dataset.Dataset, keysPerCall int) []call {
	drawItem, random := loadgen.NewZipfSampler(data.Items, harness.ZipfExponent, rand.Uint64()), rand.New(rand.NewPCG(rand.Uint64(), 0))
	calls := make([]call, drawnKeyCount/keysPerCall)
	var item uint64
	for index := range drawnKeyCount {
		if index%familyCount == 0 || keysPerCall == 1 {
			item = drawItem(random)
		}
		c, key := &calls[index/keysPerCall], dataset.AppendKey(nil, index%familyCount, item)
		value, _ := data.AppendValue(nil, key)
		c.keys, c.values = append(c.keys, string(key)), append(c.values, string(value))
	}
	return calls
}
