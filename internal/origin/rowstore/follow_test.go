package rowstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/testsize"
)

// modelStore is a replicating store, and the rows that it must show.
type modelStore struct {
	*Store
	t      *testing.T
	random *rand.Rand
	rows   map[string]string
	state  []byte
	// commits holds the batches of each commit.
	commits [][]origin.Batch
}

func newModelStore(t *testing.T, seed uint64) *modelStore {
	disk := vfs.NewMem()
	createTestStore(t, disk)
	m := &modelStore{Store: openTestStore(t, disk), t: t, random: rand.New(rand.NewPCG(seed, 1)), rows: map[string]string{}}
	m.StartReplicating()
	return m
}

func describeRow(row origin.Row) string {
	return fmt.Sprint(row.Kind, row.Index, row.Version, len(row.Value), keyspace.HashKey(row.Value))
}

// commitRandomly makes a commit of any kind. Its large values fill several pages of a copy.
func (m *modelStore) commitRandomly() {
	drawKey := func() []byte { return fmt.Appendf(nil, "key:%d", m.random.IntN(100)) }
	var batches []origin.Batch
	var err error
	switch choice := m.random.IntN(100); {
	case choice == 0:
		m.state = fmt.Append(nil, m.committed)
		batches, err = m.Discard(nil, m.state)
		clear(m.rows)
	case choice < 10:
		key := drawKey()
		batches, err = m.RemoveRows([][]byte{key})
		delete(m.rows, string(key))
	default:
		writes := make([]origin.Write, m.random.IntN(8))
		for index := range writes {
			kind := m.random.IntN(8)
			if writes[index] = (origin.Write{Key: drawKey(), IsDelete: kind == 0, IsInvalidation: kind == 1}); kind > 1 {
				writes[index].Value = bytes.Repeat([]byte{byte(m.committed)}, []int{0, 10, 300 << 10}[kind%3])
			}
		}
		m.state = fmt.Append(nil, m.committed)
		batches, err = m.Commit(writes, CommitOptions{State: m.state})
		for _, write := range writes {
			m.rows[string(write.Key)] = describeRow(origin.Row{Kind: write.GetKind(), Index: write.Index, Version: write.Version, Value: write.Value})
		}
	}
	requireNoError(m.t, err)
	m.commits = append(m.commits, batches)
}

// expectRows checks every way of reading store.
func (m *modelStore) expectRows(store *Store) {
	m.t.Helper()
	view, err := store.OpenView()
	requireNoError(m.t, err)
	defer view.Close()
	found := map[string]map[string]string{"ScanRowsAfter": {}, "VisitRows": {}, "ReadRow": {}, "View.ScanRows": {}, "View.ReadRow": {}}
	addRow := func(method string, key []byte, row origin.Row, err error) error {
		if _, isRepeated := found[method][string(key)]; isRepeated {
			return fmt.Errorf("%s repeats %q", method, key)
		} else if row.Kind != 0 {
			found[method][string(key)] = describeRow(row)
		}
		return err
	}
	var keys [][]byte
	for item := range 100 {
		key := fmt.Appendf(nil, "key:%d", item)
		row, err := store.ReadRow(key)
		requireNoError(m.t, addRow("ReadRow", key, row, err))
		row, err = view.ReadRow(key)
		requireNoError(m.t, addRow("View.ReadRow", key, row, err))
		keys = append(keys, key)
	}
	requireNoError(m.t, store.VisitRows(keys, func(index int, row origin.Row) error { return addRow("VisitRows", keys[index], row, nil) }))
	requireNoError(m.t, store.ScanRowsAfter(nil, func(_, key []byte, row origin.Row) error { return addRow("ScanRowsAfter", key, row, nil) }))
	requireNoError(m.t, view.ScanRows(0, keyspace.SlotCount-1, func(key []byte, row origin.Row) error { return addRow("View.ScanRows", key, row, nil) }))
	for method, rows := range found {
		if !maps.Equal(rows, m.rows) {
			m.t.Fatalf("%s at index %d gives %v, expected %v", method, m.committed, rows, m.rows)
		}
	}
	if state, err := store.LoadState(); err != nil || !bytes.Equal(state, m.state) || view.Committed != m.committed {
		m.t.Fatalf("state is %q at index %d with error %v, expected %q at index %d", state, view.Committed, err, m.state, m.committed)
	}
}

// applyThrough has standby follow the commits that end at or before index.
func (m *modelStore) applyThrough(standby *Store, index keyspace.Index) {
	for _, batches := range m.commits {
		if commit := batches[0].Commit; commit.First > standby.trimmed && commit.Last <= index {
			requireNoError(m.t, standby.ApplyCommits(batches, 1))
		}
	}
}

func TestReadsSeeEveryCommitBeforeAndAfterItsTrim(t *testing.T) {
	testsize.SkipIfShort(t)
	for _, isReplicated := range []bool{false, true} {
		m := newModelStore(t, 1)
		m.isReplicated.Store(isReplicated)
		var commitEnds []keyspace.Index
		for step := range 200 {
			m.commitRandomly()
			if commitEnds = append(commitEnds, m.committed); m.random.IntN(8) == 0 {
				requireNoError(t, m.TrimOutbox(commitEnds[max(step-m.random.IntN(8), 0)]))
			}
			if step%5 == 0 {
				m.expectRows(m.Store)
				_, err := m.LoadOutbox()
				requireNoError(t, err)
			}
		}
	}
}

func TestDeposedStoreDropsItsUnsequencedCommits(t *testing.T) {
	deposed, successor := newModelStore(t, 1), newModelStore(t, 2)
	requireNoError(t, deposed.SaveLineage([]byte("never published")))
	for range 30 {
		deposed.commitRandomly()
	}
	_, err := deposed.Discard(nil, []byte("never published"))
	requireNoError(t, err)
	for range 3 {
		successor.commitRandomly()
	}
	successor.applyThrough(deposed.Store, successor.committed)
	successor.expectRows(deposed.Store)
	lineage, err := deposed.LoadLineage()
	if count, countErr := deposed.CountOutboxBatches(); lineage != nil || err != nil || count != 0 || countErr != nil {
		t.Fatalf("lineage is %q and the outbox has %d keys (errors %v, %v), expected neither", lineage, count, err, countErr)
	}
}

func TestCopyOfChangingRowsIsExactAfterRestarts(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	m, disk := newModelStore(t, 3), vfs.NewCrashableMem()
	openStandby := func() *Store {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		standby, err := Open(disk, testDirectory, testKind, Options{ReplicaCount: 2, Logger: slog.New(slog.DiscardHandler)})
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, standby.Close()) })
		requireNoError(t, standby.EnableWrites())
		return standby
	}
	for len(m.rows) < 90 {
		m.commitRandomly()
	}
	standby, pageCount := openStandby(), 0
	for ; standby.copy.isActive; standby, pageCount = openStandby(), pageCount+1 {
		if _, err := BindLog(disk.CrashClone(vfs.CrashCloneCfg{}), testDirectory, 2); err == nil {
			t.Fatal("BindLog accepted a store that lacks rows")
		}
		requireNoError(t, m.TrimOutbox(m.committed))
		page, err := m.ReadPage(standby.copy.position)
		requireNoError(t, err)
		requireNoError(t, standby.StorePage(&page, pageCount == 0))
		m.applyThrough(standby, page.Applied.Index-keyspace.Index(m.random.IntN(5)))
		for range 10 {
			m.commitRandomly()
		}
	}
	if m.applyThrough(standby, m.committed); pageCount < 2 || standby.checkComplete() != nil {
		t.Fatalf("the copy had %d pages and the error %v, expected at least 2 and none", pageCount, standby.checkComplete())
	}
	m.expectRows(standby)
}

func TestEarlierReleaseCanOpenOnlyAStoreWithoutPendingRows(t *testing.T) {
	for _, isTrimmed := range []bool{false, true} {
		disk := vfs.NewMem()
		createTestStore(t, disk)
		store, err := openStore(disk, Options{Logger: slog.New(slog.DiscardHandler)})
		requireNoError(t, err)
		_, err = store.Commit([]origin.Write{{Key: []byte("key")}}, CommitOptions{})
		if requireNoError(t, err); isTrimmed {
			requireNoError(t, store.TrimOutbox(1))
		}
		requireNoError(t, store.Close())
		requireNoError(t, ReadStore(disk, testDirectory, 0, func(store *Store) error {
			if store.mayHavePendingRows == isTrimmed {
				t.Errorf("mayHavePendingRows is %v with isTrimmed = %v, expected the opposite", store.mayHavePendingRows, isTrimmed)
			}
			return nil
		}))
	}
}
