package placement

import (
	"os"
	"reflect"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
)

func TestStoredMapKeepsItsTrailer(t *testing.T) {
	expected := Map{
		Epoch: 9, PartitionCount: 1,
		Nodes:         []Node{{Member: wire.Member{Name: "a", Region: "r0", RPCAddr: "a:2"}, IsAlive: true}, {Member: wire.Member{Name: "b", Region: "r0", RPCAddr: "b:1"}}},
		Regions:       []Region{{Name: "r0", Owners: []NodeIndex{0}, Successors: []NodeIndex{NoNode}}},
		FormerHolders: []FormerHolder{{Name: "a", RPCAddr: "a:1", Epoch: 7}},
		LongestLease:  time.Minute, ShortLeaseExpiredEpoch: 7, AddedNodes: []string{"a"}, SilentNodes: []string{"b"},
	}
	encoded, err := os.ReadFile("testdata/map-short-lease-expiry.bin")
	if err != nil {
		t.Fatal(err)
	}
	var actual Map
	if err := wire.Decode(encoded, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("map = %+v and err = %v, expected %+v", actual, err, expected)
	}
}
