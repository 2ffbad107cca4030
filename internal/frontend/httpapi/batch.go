package httpapi

import (
	"bytes"
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
)

const (
	batchPath     = "/v1/batch"
	batchMethods  = "GET, POST"
	formMediaType = "application/x-www-form-urlencoded"
	// maxBatchValueBytes bounds the values of one reply, which are all held until it is sent.
	maxBatchValueBytes = 4 << 20
	// batchKeyBytes covers a key's result, its request and callback, and its index entries.
	batchKeyBytes = 384
	// maxBatchOptionCount is the number of parameters other than key.
	maxBatchOptionCount = 2
)

// statusOverLimit is the status of a key whose value exceeds maxBatchValueBytes. No node returns it.
const statusOverLimit = ^frontend.Status(0)

var overLimitResult = frontend.Result{
	Status: statusOverLimit,
	Reason: fmt.Sprintf("the values of this batch exceed the limit of %d bytes; read this key in another request", maxBatchValueBytes),
}

// batch is one batch read. A repeated key is read once, so its versions cannot descend (I5).
type batch struct {
	// options holds all of a request but its key.
	options frontend.Request
	// keys are distinct, and results[i] belongs to keys[i].
	keys    [][]byte
	results []frontend.Result
	// resultIndexes has one index in results for each key of the request.
	resultIndexes []int
	// list is nil unless the keys are its children.
	list *frontend.Result

	account quota.Account
	// mutex guards valueBytes while requests are in flight.
	mutex      sync.Mutex
	valueBytes int
}

func (h *handler) serveBatch(writer http.ResponseWriter, request *http.Request) {
	writer.Header()[identityHeader] = h.identity
	b := &batch{account: quota.Account{BufferLimit: h.bufferLimit}}
	defer b.account.ReleaseAll()
	form, err := b.readForm(writer, request)
	if err != nil {
		writeRequestError(writer, err, batchMethods)
		return
	}
	isShed := h.shouldShed(request, len(form))
	if isShed && len(form) > maxCheapBatchBytes {
		writeFailure(writer, new(makeOverloadRefusal()))
		return
	}
	if err := b.parseForm(form); err != nil {
		writeRequestError(writer, err, batchMethods)
		return
	}
	b.options.ReceivedAt, b.options.Session = clock.Now(), getSession(request)
	h.readBatch(b, isShed)
	setWriteTimeout(writer)
	b.writeResponse(writer)
}

func (h *handler) readBatch(b *batch, isShed bool) {
	if !b.options.IsStrict {
		h.readerQueue.measureWait(b.getReadyTime(), func() { h.readBatchLocally(b) })
	}
	if isShed {
		b.refuseMisses()
	} else {
		h.readBatchRemotely(b)
	}
}

func (b *batch) getReadyTime() clock.Instant { return max(b.options.ReceivedAt, b.options.ReadyAt) }

func (b *batch) parseForm(form string) error {
	parameterCount := strings.Count(form, "&") + 1
	if parameterCount > keyspace.MaxKeysPerCommand+maxBatchOptionCount {
		return newStatusError(http.StatusRequestEntityTooLarge, "%v", keyspace.CheckKeyCount(parameterCount))
	}
	// The form is copied three times: as a string, decoded, and as keys.
	if !b.account.ReserveWaiting(3*len(form) + parameterCount*batchKeyBytes + batchOutputBytes) {
		return errNoMemory
	}
	parameters, err := url.ParseQuery(form)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "parameters are malformed: %v", err)
	}
	keys := parameters["key"]
	delete(parameters, "key")
	if parameters.Has("min_version") {
		return newStatusError(http.StatusBadRequest, "parameter min_version is not supported in a batch, because versions are per key; send GET %s{key}", keysPath)
	}
	if err := applyParameters(parameters, &b.options, "key, strict or allow_stale"); err != nil {
		return err
	}
	return b.setKeys(keys, len(form))
}

// readForm returns the query of a GET, or the body of a POST.
func (b *batch) readForm(writer http.ResponseWriter, request *http.Request) (string, error) {
	if request.Method == http.MethodGet {
		if request.ContentLength != 0 {
			return "", newStatusError(http.StatusBadRequest, "a GET has no body; send the parameters in its query, or send POST")
		}
		return request.URL.RawQuery, checkHeaders(request.Header, unsupportedReadHeaders)
	}
	mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
	switch {
	case request.Method != http.MethodPost:
		return "", newMethodError(request.Method, batchMethods)
	case mediaType != formMediaType:
		return "", newStatusError(http.StatusUnsupportedMediaType, "Content-Type is %.64q, expected %s, as in key=a&key=b", mediaType, formMediaType)
	case request.URL.RawQuery != "":
		return "", newStatusError(http.StatusBadRequest, "a POST has no query; send all parameters in its body")
	}
	if err := checkHeaders(request.Header, unsupportedBodyHeaders); err != nil {
		return "", err
	}
	body, err := readBody(writer, request, &b.account, "body size in bytes")
	// A body from a file ends with a line break, which would become a part of the last key.
	if index := bytes.IndexAny(body, "\r\n"); index >= 0 {
		return "", newStatusError(http.StatusBadRequest, "body has a line break at byte %d, expected none; write one in a key as %%0D or %%0A", index)
	}
	return string(body), err
}

func (b *batch) setKeys(keys []string, maxKeyBytes int) error {
	if len(keys) == 0 {
		return newStatusError(http.StatusBadRequest, "the request has no key, expected key=a&key=b")
	}
	if err := keyspace.CheckKeyCount(len(keys)); err != nil {
		return newStatusError(http.StatusRequestEntityTooLarge, "%v", err)
	}
	b.keys, b.resultIndexes = make([][]byte, 0, len(keys)), make([]int, len(keys))
	copies, indexByKey := make([]byte, 0, maxKeyBytes), make(map[string]int, len(keys))
	for position, key := range keys {
		if key == "" {
			return newStatusError(http.StatusBadRequest, "key %d is empty, expected at least 1 byte", position+1)
		}
		if err := keyspace.CheckKeySize(len(key)); err != nil {
			return newStatusError(http.StatusBadRequest, "key %d: %v", position+1, err)
		}
		index, isRepeated := indexByKey[key]
		if !isRepeated {
			index, copies = len(b.keys), append(copies, key...)
			indexByKey[key], b.keys = index, append(b.keys, copies[len(copies)-len(key):len(copies):len(copies)])
		}
		b.resultIndexes[position] = index
	}
	b.results = make([]frontend.Result, len(b.keys))
	return nil
}

// readBatchLocally passes the reader on after each call, because there are few readers.
func (h *handler) readBatchLocally(b *batch) {
	for keys, results := b.keys, b.results; len(keys) > 0; {
		reader := <-h.readers
		count := reader.reader.ReadLocal(b.options.ReceivedAt, keys, results)
		totalBytes := 0
		for index := range count {
			totalBytes += b.reserveValue(&results[index])
		}
		copies := make([]byte, 0, totalBytes)
		for index := range count {
			copies = append(copies, results[index].Value...)
			results[index].Value = copies[len(copies)-len(results[index].Value):]
		}
		h.readers <- reader
		keys, results = keys[count:], results[count:]
	}
}

func (b *batch) refuseMisses() {
	for index := range b.results {
		if b.results[index].Status == frontend.StatusPending {
			b.results[index] = makeOverloadRefusal()
		}
	}
}

// readBatchRemotely submits all unanswered keys at once, so that they wait concurrently.
func (h *handler) readBatchRemotely(b *batch) {
	var (
		requests []*frontend.Request
		pending  sync.WaitGroup
	)
	for index := range b.results {
		if b.results[index].Status != frontend.StatusPending {
			continue
		}
		request := b.options
		request.Key, request.Done = b.keys[index], func(result frontend.Result) {
			b.mutex.Lock()
			b.reserveValue(&result)
			b.mutex.Unlock()
			b.results[index] = result
			pending.Done()
		}
		requests = append(requests, &request)
	}
	if len(requests) > 0 {
		pending.Add(len(requests))
		h.turnQueue.measureWait(b.getReadyTime(), func() { h.node.Submit(requests...) })
		pending.Wait()
	}
}

// reserveValue reserves memory for result's value and returns its size, or replaces result with a failure.
func (b *batch) reserveValue(result *frontend.Result) int {
	switch size := len(result.Value); {
	case b.valueBytes+size > maxBatchValueBytes:
		*result = overLimitResult
	case size > 0 && !b.account.Reserve(size):
		*result = quota.Refusal
	default:
		b.valueBytes += size
	}
	return len(result.Value)
}
