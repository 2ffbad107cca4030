package provision

import "testing"

// A process can be upgraded between two steps of a log's creation, so this format must stay readable.
func TestStoredPlanIsReadable(t *testing.T) {
	expected := Plan{LogID: 1<<56 + 1, Start: 1<<53 + 1, PartitionCount: 256, ReplicaCount: 3}
	if plan, err := loadPlan("testdata"); err != nil || plan == nil || *plan != expected {
		t.Fatalf("plan is %+v with error %v, expected %+v", plan, err, expected)
	}
}
