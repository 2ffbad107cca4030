package httpapi

import (
	"bytes"
	"net/http"
)

const transferEncodingPrefix = "Transfer-Encoding:"

// rejectAmbiguousFraming rejects HTTP/1.0 with Transfer-Encoding, whose framing is ambiguous. net/http removes
// that header and reads the chunk framing as the body, so the connection looks for it in its own input.
func rejectAmbiguousFraming(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoAtLeast(1, 1) || !getConnection(request).hasTransferEncoding.Load() {
			next.ServeHTTP(writer, request)
			return
		}
		writeRequestError(writer, newStatusError(http.StatusLengthRequired,
			"HTTP/1.0 has no Transfer-Encoding; send only Content-Length, or use HTTP/1.1 for a chunked body"), "")
	})
}

// readLine ends a read into the buffer of net/http at a line break. That buffer then never holds a header
// line of the next request, so each line is read while its own request is parsed. A larger read is a part of a body.
func (c *limitedConn) readLine(destination []byte) (int, error) {
	if len(destination) <= serverBufferBytes {
		if _, err := c.reader.Peek(1); err != nil {
			return 0, err
		}
		buffered, _ := c.reader.Peek(c.reader.Buffered())
		if end := bytes.IndexByte(buffered, '\n'); end >= 0 {
			destination = destination[:min(len(destination), end+1)]
		}
	}
	return c.reader.Read(destination)
}

// recordLine takes a result of readLine, which may be a part of a line.
func (c *limitedConn) recordLine(line []byte, isInHeader bool) {
	if !isInHeader {
		c.linePrefixBytes = 0
		return
	}
	c.linePrefixBytes += copy(c.linePrefix[c.linePrefixBytes:], line)
	if !bytes.HasSuffix(line, []byte{'\n'}) {
		return
	}
	c.headerLineCount.Add(1)
	if bytes.EqualFold(c.linePrefix[:c.linePrefixBytes], []byte(transferEncodingPrefix)) {
		c.hasTransferEncoding.Store(true)
	}
	c.linePrefixBytes = 0
}
