package native

import "example.com/lodestar/internal/frontend"

// This file codes one request or reply at a time, for callers outside the router and the server.

// AppendRequest appends a frame that holds only request.
func AppendRequest(destination []byte, request *Request) []byte {
	if request.Condition != nil {
		return AppendFrame(destination, TypeBoundedWrite, &BoundedWrite{Write{*request}})
	}
	if request.Operation != frontend.OperationRead {
		return AppendFrame(destination, TypeWrite, &Write{*request})
	}
	var encoder ReadsEncoder
	destination = encoder.AppendRead(destination, request)
	encoder.FinishFrame(destination)
	return destination
}

// AppendReply appends a frame that holds only reply.
func AppendReply(destination []byte, reply *Reply) []byte {
	var encoder resultsEncoder
	destination = encoder.appendResult(destination, reply.ID, &reply.Result, false)
	encoder.finishFrame(destination)
	return destination
}

// ReplyReader reads a blocking connection's replies one at a time.
type ReplyReader struct {
	*FrameReader
	results ResultsDecoder
}

// ReadReply skips to the next reply, whose value is valid until the next frame is read.
func (r *ReplyReader) ReadReply(reply *Reply) error {
	for {
		var isDecoded bool
		if reply.ID, isDecoded = r.results.DecodeResult(&reply.Result); isDecoded || r.results.GetError() != nil {
			return r.results.GetError()
		}
		frame, err := r.skipToFrame(TypeResults)
		if err != nil {
			return err
		}
		r.results = NewResultsDecoder(frame.Body)
	}
}

// DecodeReads returns the reads in the body of a frame of TypeReads, up to the first malformed one. Their keys alias body.
func DecodeReads(body []byte) (reads []Request, err error) {
	decoder := newReadsDecoder(body)
	for read := (Request{}); decoder.decodeRead(&read); {
		reads = append(reads, read)
	}
	return reads, decoder.GetError()
}
