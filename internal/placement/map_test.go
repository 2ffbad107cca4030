package placement

import (
	"errors"
	"reflect"
	"testing"

	"example.com/lodestar/internal/format/wire"
)

// FuzzDecodeMap checks that every accepted map can be indexed without a bounds check.
func FuzzDecodeMap(f *testing.F) {
	valid := &Map{
		Epoch: 3, PartitionCount: 2,
		Nodes:   []Node{{Member: wire.Member{Name: "a", Region: "r0", RPCAddr: "a:1"}, IsAlive: true}, {Member: wire.Member{Name: "b", Region: "r0"}}},
		Regions: []Region{{Name: "r0", Owners: []NodeIndex{0, 1}, Successors: []NodeIndex{1, NoNode}}},
	}
	f.Add(wire.Append(nil, valid))
	valid.FormerHolders = []FormerHolder{{Name: "a", RPCAddr: "a:2", Epoch: 2}}
	f.Add(wire.Append(nil, valid))
	for _, owners := range [][]NodeIndex{{0, 2}, {0}} {
		valid.Regions[0].Owners = owners
		f.Add(wire.Append(nil, valid))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Map
		if err := wire.Decode(data, &first); err != nil {
			if !errors.Is(err, wire.ErrMalformed) {
				t.Fatalf("error = %v, expected ErrMalformed", err)
			}
			return
		}
		if err := first.PartitionCount.Validate(); err != nil {
			t.Fatal(err)
		}
		for _, region := range first.Regions {
			for partition := range first.PartitionCount {
				for _, node := range []NodeIndex{region.Owners[partition], region.Successors[partition]} {
					if node != NoNode && int(node) >= len(first.Nodes) {
						t.Fatalf("node index = %d, expected below %d", node, len(first.Nodes))
					}
				}
			}
		}
		if err := wire.Decode(wire.Append(nil, &first), &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("second decoding = %+v, %v, expected %+v", second, err, first)
		}
	})
}
