package httpapi

import (
	"net/http"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/keylist"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
)

const (
	listsPath = "/v1/lists/"
	// listValueCopies counts a list's keys as strings and as bytes.
	listValueCopies = 2
)

// serveList reads a list, and then its children as a batch. Both share one request timeout.
func (h *handler) serveList(writer http.ResponseWriter, request *http.Request) {
	writer.Header()[identityHeader] = h.identity
	if request.Method != http.MethodGet {
		writeRequestError(writer, newMethodError(request.Method, http.MethodGet), http.MethodGet)
		return
	}
	read, err := parseRequestAt(request, listsPath)
	if err != nil {
		writeRequestError(writer, err, http.MethodGet)
		return
	}
	b := &batch{account: quota.Account{BufferLimit: h.bufferLimit}}
	defer b.account.ReleaseAll()
	read.ReceivedAt, read.Session = clock.Now(), getSession(request)
	isShed := h.shouldShed(request, len(request.RequestURI))
	list := h.execute(read, &b.account, isShed)
	if list.Status != frontend.StatusOK {
		setWriteTimeout(writer)
		writeFailure(writer, &list)
		return
	}
	if err := b.setChildren(read, &list); err != nil {
		writeRequestError(writer, err, http.MethodGet)
		return
	}
	h.readBatch(b, isShed)
	setWriteTimeout(writer)
	b.writeResponse(writer)
}

// setChildren makes b the batch of the children of list, which is the result of read.
func (b *batch) setChildren(read *frontend.Request, list *frontend.Result) error {
	keys, err := keylist.Decode(list.Value, list.Exists)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "%v", err)
	}
	if !b.account.ReserveWaiting(listValueCopies*len(list.Value) + len(keys)*batchKeyBytes + batchOutputBytes) {
		return errNoMemory
	}
	b.list, b.options = list, *read
	b.options.MinVersion, b.options.ReadyAt = 0, clock.Now()
	if len(keys) == 0 {
		return nil
	}
	return b.setKeys(keys, len(list.Value))
}
