package load

import "example.com/lodestar/internal/origin/dataset"

// NewConstantTrace returns a trace of one key, whose value has the mean size of those of data.
func NewConstantTrace(data dataset.Dataset) *Trace {
	meanBytes := (data.PriceBytes + data.StockBytes + data.CatalogBytes) / len(dataset.Families)
	data.PriceBytes, data.StockBytes, data.CatalogBytes = meanBytes, meanBytes, meanBytes
	return &Trace{dataset: data, keys: []keyIndex{keyIndex(data.CountKeys() / 2)}}
}

// BuildConstantReply returns the RESP reply to each Get or MultiGet request of options, whose Trace is from NewConstantTrace.
func BuildConstantReply(options Options) (reply []byte) {
	codec := valueCodec{dataset: options.Trace.dataset}
	_, value := codec.buildEntry(options.Trace.keys[0], 0)
	if options.Command == MultiGet {
		reply = appendLine(reply, "*", options.KeysPerRequest)
	}
	for range options.KeysPerRequest {
		reply = appendBulk(reply, value)
	}
	return reply
}
