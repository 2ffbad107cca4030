package resp

import (
	"bytes"
	"sync"
)

const initialBucketCount = 64

var bucketPool = sync.Pool{New: func() any { return new([initialBucketCount]*operation) }}

// operationIndex is a hash table of operations by key. Its chains run through the
// operations, so an entry allocates nothing. An empty index holds no memory.
type operationIndex struct {
	buckets []*operation
	count   int
}

func (x *operationIndex) getBucket(o *operation) **operation {
	return &x.buckets[int(o.keyHash)&(len(x.buckets)-1)]
}

// replace adds o. It removes and returns the operation with the same key, or returns nil.
func (x *operationIndex) replace(o *operation) *operation {
	if x.count == len(x.buckets) {
		x.grow()
	}
	link := x.getBucket(o)
	for *link != nil && ((*link).keyHash != o.keyHash || !bytes.Equal((*link).request.Key, o.request.Key)) {
		link = &(*link).nextInBucket
	}
	replaced := *link
	*link, o.nextInBucket = o, nil
	if replaced == nil {
		x.count++
	} else {
		o.nextInBucket, replaced.nextInBucket = replaced.nextInBucket, nil
	}
	return replaced
}

// remove removes o, which must be in the index.
func (x *operationIndex) remove(o *operation) {
	link := x.getBucket(o)
	for *link != o {
		link = &(*link).nextInBucket
	}
	*link, o.nextInBucket = o.nextInBucket, nil
	x.count--
	if x.count == 0 {
		recycleBuckets(x.buckets)
		x.buckets = nil
	}
}

func (x *operationIndex) grow() {
	old := x.buckets
	if old == nil {
		x.buckets = bucketPool.Get().(*[initialBucketCount]*operation)[:]
		return
	}
	x.buckets = make([]*operation, 4*len(old))
	for index := range old {
		for old[index] != nil {
			o := old[index]
			bucket := x.getBucket(o)
			old[index], o.nextInBucket, *bucket = o.nextInBucket, *bucket, o
		}
	}
	recycleBuckets(old)
}

func recycleBuckets(empty []*operation) {
	if len(empty) == initialBucketCount {
		bucketPool.Put((*[initialBucketCount]*operation)(empty))
	}
}
