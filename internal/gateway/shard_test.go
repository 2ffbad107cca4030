package gateway

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const testShardCount = keyspace.ShardCount(2)

// keysByShard has a key of each shard.
var keysByShard = [testShardCount]string{"b", "a"}

// startShardedFixture returns a fixture, which plays shard 0, and the log and origin of shard 1.
func startShardedFixture(t *testing.T, secondLogShard int) (f, second *fixture) {
	address := rpc.Address{Region: "r0", HostPort: "second"}
	f = newFixture(t, ShardAddresses{Origins: []rpc.Address{address}, Logs: []rpc.Address{address}})
	f.head.LogID = testLogID.WithShard(testShardCount.GetShard(0))
	second = &fixture{backend: f.world.Start(address), head: keyspace.Offset{LogID: testLogID.WithShard(testShardCount.GetShard(secondLogShard)), Index: 5}}
	second.backend.Listen(second)
	f.world.Run(time.Second)
	return f, second
}

// getSentFloor reads key, and returns the floor that the gateway sends.
func (f *fixture) getSentFloor(key string) keyspace.Offset {
	f.submit(frontend.Request{Key: []byte(key), IsStrict: true})
	return f.operations[len(f.operations)-1].Floor
}

func TestEachShardHasItsOwnOriginAndFloors(t *testing.T) {
	f, second := startShardedFixture(t, 1)
	for index, backend := range []*fixture{f, second} {
		expected := keyspace.Offset{LogID: backend.head.LogID, Index: backend.head.Index + 1}
		f.expectStatus(f.write(keysByShard[index]), frontend.StatusOK)
		if floor := f.getSentFloor(keysByShard[index]); floor != expected {
			t.Errorf("floor in shard %d = %v, expected %v", index, floor, expected)
		}
	}
	second.head = keyspace.Offset{LogID: keyspace.LogID(1 << 40).WithShard(testShardCount.GetShard(1)), Index: 1}
	f.world.Run(time.Second)
	for index, backend := range []*fixture{f, second} {
		if floor := f.getSentFloor(keysByShard[index]); floor != backend.head {
			t.Errorf("floor in shard %d = %v after the log of shard 1 was replaced, expected %v", index, floor, backend.head)
		}
	}
}

func TestGatewayServesWithoutAShardWhoseLogIsWrong(t *testing.T) {
	f, _ := startShardedFixture(t, 0)
	if f.gateway.IsReady() {
		t.Error("a starting gateway is ready without one shard, expected it to wait for that shard")
	}
	f.world.Run(maxClosedPortDuration)
	if err := f.gateway.CheckReady(); err != nil || f.announced.Weight != fullWeight/2 {
		t.Errorf("readiness = %v and weight = %d, expected a ready gateway of half weight", err, f.announced.Weight)
	}
	f.expectStatus(f.write(keysByShard[0]), frontend.StatusOK)
	f.expectStatus(f.write(keysByShard[1]), frontend.StatusRefused)
	f.expectStatus(f.submit(frontend.Request{Key: []byte(keysByShard[1])}), frontend.StatusRefused)
}

func TestWaitersOfOneShardLeaveTheOthersReserve(t *testing.T) {
	f, _ := startShardedFixture(t, 1)
	f.gateway.readers[0].waiters.shared.limit = 100
	countPending := func(key string) (count int) {
		for range f.gateway.readers[0].waiters.shared.limit {
			if f.submit(frontend.Request{Key: []byte(key)}).Status == frontend.StatusPending {
				count++
			}
		}
		return count
	}
	for range 2 {
		if first, second := countPending(keysByShard[1]), countPending(keysByShard[0]); first != 51 || second != 26 {
			t.Errorf("%d and then %d reads wait, expected half of the limit and then a quarter", first, second)
		}
		for len(f.operations) > 0 {
			f.answerOperation(frontend.Result{Status: frontend.StatusRefused})
		}
	}
}
