package affinity

import (
	"os"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
)

func TestSetCoresConfinesEveryThread(t *testing.T) {
	cores, err := ListCores(os.Getpid())
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range [][]int{cores[len(cores)-1:], cores} {
		if err := SetCores(os.Getpid(), expected); err != nil {
			t.Fatal(err)
		}
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil || len(threads) < 2 {
			t.Fatalf("AllThreads = %d threads, %v; expected several", len(threads), err)
		}
		for _, thread := range threads {
			if actual, err := ListCores(thread.PID); err != nil || !slices.Equal(actual, expected) {
				t.Errorf("ListCores(%d) = %v, %v; expected %v", thread.PID, actual, err, expected)
			}
		}
	}
}
