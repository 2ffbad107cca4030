package fill

import (
	"bytes"
	"hash/maphash"
	"slices"
)

const minTableSize = 64

// fillSeed keeps clients from choosing keys that share a bucket. No order
// depends on it.
var fillSeed = maphash.MakeSeed()

// fillTable finds fills by key. They are its list nodes, so it allocates nothing
// per fill. The zero value is ready.
type fillTable struct {
	buckets []*Fill
	count   int
}

func (t *fillTable) getBucket(key []byte) **Fill {
	return &t.buckets[maphash.Bytes(fillSeed, key)&uint64(len(t.buckets)-1)]
}

// find requires a table that has held a fill.
func (t *fillTable) find(key []byte) *Fill {
	f := *t.getBucket(key)
	for f != nil && !bytes.Equal(f.key, key) {
		f = f.nextInBucket
	}
	return f
}

func (t *fillTable) add(f *Fill) {
	// Most lookups miss, and at this load most of those find an empty bucket.
	if previous := t.buckets; 4*t.count >= len(previous) {
		*t = fillTable{buckets: make([]*Fill, max(2*len(previous), minTableSize))}
		for _, next := range previous {
			for next != nil {
				moved := next
				next = moved.nextInBucket
				t.add(moved)
			}
		}
	}
	bucket := t.getBucket(f.key)
	f.nextInBucket, *bucket = *bucket, f
	t.count++
}

func (t *fillTable) remove(f *Fill) {
	link := t.getBucket(f.key)
	for *link != f {
		link = &(*link).nextInBucket
	}
	*link, f.nextInBucket = f.nextInBucket, nil
	t.count--
}

// fetchTable assigns IDs to fetches, and finds them by ID. It skips the IDs whose
// slots are in use, so that each fetch is at its ID modulo the table's size. The
// zero value is ready.
type fetchTable struct {
	slots  []*fetch
	count  int
	lastID uint64
}

func (t *fetchTable) getSlot(id uint64) **fetch { return &t.slots[id&uint64(len(t.slots)-1)] }

// add sets sent.ID.
func (t *fetchTable) add(sent *fetch) {
	if previous := t.slots; 2*t.count >= len(previous) {
		t.slots = make([]*fetch, max(2*len(previous), minTableSize))
		for _, moved := range previous {
			if moved != nil {
				*t.getSlot(moved.ID) = moved
			}
		}
	}
	for t.lastID++; *t.getSlot(t.lastID) != nil; {
		t.lastID++
	}
	sent.ID, *t.getSlot(t.lastID) = t.lastID, sent
	t.count++
}

// take removes and returns the fetch with this ID, or returns nil.
func (t *fetchTable) take(id uint64) *fetch {
	if t.count == 0 {
		return nil
	}
	slot := t.getSlot(id)
	sent := *slot
	if sent == nil || sent.ID != id {
		return nil
	}
	*slot = nil
	t.count--
	return sent
}

// allocateFill reuses a finished fill if there is one, because fills are most of what the slow path allocates.
func (m *Manager) allocateFill() *Fill {
	last := len(m.freeFills) - 1
	if last < 0 {
		return new(Fill)
	}
	f := m.freeFills[last]
	m.freeFills = slices.Delete(m.freeFills, last, last+1)
	return f
}

// recycleFill frees f if nothing refers to it any more. The caller must be the last user on the stack.
func (m *Manager) recycleFill(f *Fill) {
	if f.state == stateFinished && f.unansweredCount == 0 && len(m.freeFills) < m.options.MaxFillCount/8 {
		m.setState(f, stateFree)
	}
}
