package cache

import "testing"

func TestStoreGivesMemoryToTheHeapUpToAQuarter(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	node := f.nodes["r0-0"]
	var movedBytes int64
	node.options.OnHeapGrowth = func(addedBytes int64) { movedBytes += addedBytes }
	storeBytes := node.options.Memory.StoreBytes
	node.process.Do(func() { node.ShrinkStore(storeBytes / 16) })
	if movedBytes < storeBytes/16 || movedBytes > storeBytes/8 {
		t.Errorf("movedBytes = %d, expected about %d", movedBytes, storeBytes/16)
	}
	node.process.Do(func() { node.ShrinkStore(storeBytes) })
	if movedBytes < storeBytes/8 || movedBytes > storeBytes/4 {
		t.Errorf("movedBytes = %d, expected a little under %d", movedBytes, storeBytes/4)
	}
	node.get(priceKey).expectValue(1, false)
}

func TestStoreAlsoReleasesTheMemoryPlannedForTLS(t *testing.T) {
	node := startFleetWithProduct(t, 1).nodes["r0-0"]
	var movedBytes int64
	node.options.OnHeapGrowth = func(addedBytes int64) { movedBytes += addedBytes }
	node.options.Memory.ReserveForTLS()
	storeBytes := node.options.Memory.StoreBytes
	node.process.Do(func() { node.ShrinkStore(storeBytes) })
	if movedBytes < storeBytes*3/8 || movedBytes > storeBytes/2 {
		t.Errorf("movedBytes = %d, expected a little under %d", movedBytes, storeBytes/2)
	}
	node.get(priceKey).expectValue(1, false)
}
