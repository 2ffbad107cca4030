package httpapi

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"

	"example.com/lodestar/internal/frontend"
)

const (
	batchOutputBytes = 16 << 10
	// valueChunkBytes of a value are encoded at a time. It is a multiple of 3, so that base64 pads only the last chunk.
	valueChunkBytes = 3 << 10
	// outputMarginBytes holds an encoded chunk, or a result without its value.
	outputMarginBytes = 5 << 10
)

var batchOutputPool = sync.Pool{New: func() any { return new([batchOutputBytes]byte) }}

// writeResponse sends the results as JSON through a fixed buffer. A write error means that the client is gone.
func (b *batch) writeResponse(writer http.ResponseWriter) {
	header := writer.Header()
	header["Content-Type"], header["Cache-Control"], header["X-Content-Type-Options"] = jsonType, noStore, noSniff
	buffer := batchOutputPool.Get().(*[batchOutputBytes]byte)
	defer batchOutputPool.Put(buffer)
	var err error
	output, isChunked := buffer[:0], false
	if output = append(output, '{'); b.list != nil {
		output = append(appendVersionFields(output, b.list), ',')
	}
	output = append(output, `"results":[`...)
	makeRoom := func() {
		if len(output) > batchOutputBytes-outputMarginBytes {
			err = writeBody(writer, output)
			output, isChunked = buffer[:0], true
		}
	}
	for position := 0; position < len(b.resultIndexes) && err == nil; position++ {
		if position > 0 {
			output = append(output, ',')
		}
		makeRoom()
		result := &b.results[b.resultIndexes[position]]
		if output = appendResultFields(output, result); b.list != nil {
			key, _ := json.Marshal(string(b.keys[b.resultIndexes[position]])) // A string always encodes.
			output = append(append(output, `,"key":`...), key...)
		}
		if result.Status == frontend.StatusOK && result.Exists {
			output = append(output, `,"value":"`...)
			for value := result.Value; len(value) > 0; value = value[min(len(value), valueChunkBytes):] {
				makeRoom()
				output = base64.StdEncoding.AppendEncode(output, value[:min(len(value), valueChunkBytes)])
			}
			output = append(output, '"')
		}
		output = append(output, '}')
	}
	if output = append(output, "]}\n"...); !isChunked {
		header["Content-Length"] = []string{strconv.Itoa(len(output))}
	}
	_ = writeBody(writer, output)
}

// appendResultFields opens a result's object, and appends all its fields but the value.
func appendResultFields(output []byte, result *frontend.Result) []byte {
	output = strconv.AppendInt(append(output, `{"status":`...), int64(getStatusCode(result)), 10)
	if result.Status == frontend.StatusOK {
		return appendVersionFields(append(output, ','), result)
	}
	if getStatusCode(result) == http.StatusServiceUnavailable {
		output = strconv.AppendInt(append(output, `,"retry_after_ms":`...), getRetryMilliseconds(result), 10)
	}
	reason, _ := json.Marshal(result.Reason) // A string always encodes.
	return append(append(output, `,"error":`...), reason...)
}

func appendVersionFields(output []byte, result *frontend.Result) []byte {
	output = strconv.AppendUint(append(output, `"version":`...), uint64(result.Version), 10)
	output = append(append(output, `,"state":"`...), getState(result)[0]...)
	return append(append(append(output, `","source":"`...), result.Source.String()...), '"')
}
