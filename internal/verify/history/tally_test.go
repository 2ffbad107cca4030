package history

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestRunsAreScoredAsTheirSingleOperations(t *testing.T) {
	changes := []func(*Operation){
		func(o *Operation) { o.Scheduled += slideStep }, func(o *Operation) { o.Sent += LateSendDelay }, func(o *Operation) { o.Received += FreshLatency },
		func(o *Operation) { o.Node = 2 }, func(o *Operation) { o.Region = 1 }, func(o *Operation) { o.Client = ClientCluster },
		func(o *Operation) { o.Class = ClassRetry }, func(o *Operation) { o.Kind = KindSet }, func(o *Operation) { o.Outcome = OutcomeStale },
		func(o *Operation) { o.Source = SourceOrigin },
	}
	random := rand.New(rand.NewPCG(1, 1))
	operations := make([]Operation, 24*200)
	for index := range operations {
		o := &operations[index]
		*o = newRead(0, time.Millisecond, OutcomeOK)
		o.Key, o.PageIndex = Key(index), uint8(index%24+1)
		if choice := random.IntN(20 * len(changes)); choice < len(changes) {
			changes[choice](o)
		}
	}
	h, runs := New(testNodes), appendRuns(nil, operations)
	if len(runs) > len(operations)/4 {
		t.Errorf("%d operations form %d runs, expected at most a quarter as many", len(operations), len(runs))
	}
	for index, filter := range []Filter{
		{}, {Regions: []string{"r0"}}, {Nodes: []string{"a"}}, {Clients: []ClientKind{ClientCluster}}, {MatchKey: func(key Key) bool { return key%5 == 1 }},
	} {
		var actual, expected Tally
		actual.addRuns(h, h.newSelector(filter), runs)
		expected.addRuns(h, h.newSelector(filter), slices.Collect(slices.Chunk(operations, 1)))
		if !reflect.DeepEqual(&actual, &expected) || actual.Pages == 0 {
			t.Errorf("filter %d gives %+v, expected %+v", index, actual.GetScore(), expected.GetScore())
		}
	}
}
