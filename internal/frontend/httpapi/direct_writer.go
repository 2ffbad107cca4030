package httpapi

import (
	"bufio"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// directOutputBytes holds the reply to a typical batch.
const directOutputBytes = 8 << 10

// directWriter is the http.ResponseWriter of a directLoop. It does not escape
// header values, so a handler must not put client input in one.
type directWriter struct {
	connection *limitedConn
	output     *bufio.Writer
	header     http.Header
	// status is 0 before WriteHeader.
	status                  int
	isHeaderSent, isChunked bool

	date        []byte
	dateSeconds int64
}

func (w *directWriter) Header() http.Header { return w.header }

func (w *directWriter) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

// SetWriteDeadline does nothing, because sendHeader applies writeTimeout to every response.
func (*directWriter) SetWriteDeadline(time.Time) error { return nil }

func (w *directWriter) Write(body []byte) (int, error) {
	if len(body) == 0 {
		return 0, nil
	}
	if !w.isHeaderSent {
		w.isChunked = w.header["Content-Length"] == nil
		w.sendHeader()
	}
	if !w.isChunked {
		return w.output.Write(body)
	}
	// The output keeps its first error.
	fmt.Fprintf(w.output, "%x\r\n", len(body))
	size, _ := w.output.Write(body)
	_, err := w.output.WriteString("\r\n")
	return size, err
}

func (w *directWriter) sendHeader() {
	w.WriteHeader(http.StatusOK)
	if w.connection.listener.isClosed.Load() {
		w.header.Set("Connection", "close")
	}
	now := time.Now()
	_ = w.connection.SetWriteDeadline(now.Add(writeTimeout))
	if now.Unix() != w.dateSeconds {
		w.date, w.dateSeconds = now.UTC().AppendFormat(w.date[:0], http.TimeFormat), now.Unix()
	}
	text := strconv.AppendInt(append(w.output.AvailableBuffer(), "HTTP/1.1 "...), int64(w.status), 10)
	text = append(append(append(append(text, ' '), http.StatusText(w.status)...), "\r\nDate: "...), w.date...)
	for name, values := range w.header {
		for _, value := range values {
			text = append(append(append(append(text, "\r\n"...), name...), ": "...), value...)
		}
	}
	switch {
	case w.isChunked:
		text = append(text, "\r\nTransfer-Encoding: chunked"...)
	case w.header["Content-Length"] == nil && w.status != http.StatusNotModified:
		text = append(text, "\r\nContent-Length: 0"...)
	}
	_, _ = w.output.Write(append(text, headerEnd...))
	w.isHeaderSent = true
}

// finishResponse sends the rest of the response, and reports whether the connection stays open.
func (w *directWriter) finishResponse() bool {
	if !w.isHeaderSent {
		w.sendHeader()
	}
	if w.isChunked {
		_, _ = w.output.WriteString("0\r\n\r\n")
	}
	isOpen := w.output.Flush() == nil && w.header["Connection"] == nil
	clear(w.header)
	w.status, w.isHeaderSent, w.isChunked = 0, false, false
	return isOpen
}
