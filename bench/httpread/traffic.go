package httpread

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"time"

	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/loadgen/schedule"
)

const (
	// writeInterval is the pause between two writes, which go to keys outside the data set.
	writeInterval = 5 * time.Millisecond
	replyTimeout  = 10 * time.Second
	// requestSuffix has the headers that Go's client sends.
	requestSuffix = " HTTP/1.1\r\nHost: node\r\nUser-Agent: Go-http-client/1.1\r\nAccept-Encoding: gzip\r\n\r\n"
)

// traffic is a closed loop of reads of the base data set.
type traffic struct {
	address string
	data    dataset.Dataset
	drawKey func(*rand.Rand) uint64
	// batchKeyCount is 0 for reads of single keys.
	batchKeyCount int
	// checksValues is false for a reference server, of which only the status is checked.
	checksValues bool
}

// run returns the number of reads, all of which had the expected reply unless there is an error.
func (t *traffic) run(ctx context.Context, connectionCount int, duration time.Duration) (int64, error) {
	// The last connection is the writer's.
	var connections []*connection
	for range connectionCount + 1 {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", t.address)
		if err != nil {
			return 0, err
		}
		defer socket.Close()
		if err := socket.SetDeadline(time.Now().Add(duration + replyTimeout)); err != nil {
			return 0, err
		}
		connections = append(connections, &connection{socket: socket, reader: bufio.NewReaderSize(socket, 16<<10)})
	}
	var writeCount int64
	callCount, err := schedule.MeasureClosedLoop(ctx, len(connections), duration, func(index int, random *rand.Rand) error {
		c := connections[index]
		c.random = random
		if index < connectionCount {
			return t.readKeys(c)
		}
		writeCount++
		time.Sleep(writeInterval)
		_, err := c.exchange(fmt.Appendf(nil, "PUT /v1/keys/cart:%d HTTP/1.1\r\nHost: node\r\nContent-Length: 5\r\n\r\nvalue", random.Uint32()))
		return err
	})
	return callCount - writeCount, err
}

func (t *traffic) readKeys(c *connection) error {
	c.request, c.expected = c.request[:0], c.expected[:0]
	if t.batchKeyCount == 0 {
		c.request = t.appendKey(append(c.request, "GET /v1/keys/"...), c)
		c.expected = append(c.expected, c.value...)
	} else {
		c.request, c.expected = append(c.request, "GET /v1/batch?"...), append(c.expected, `{"results":[`...)
		for range t.batchKeyCount {
			c.request = append(t.appendKey(append(c.request, "key="...), c), '&')
			c.expected = append(c.expected, `{"status":200,"version":1,"state":"fresh","source":"local","value":"`...)
			c.expected = append(base64.StdEncoding.AppendEncode(c.expected, c.value), `"},`...)
		}
		c.request, c.expected = c.request[:len(c.request)-1], append(c.expected[:len(c.expected)-1], "]}\n"...)
	}
	c.request = append(c.request, requestSuffix...)
	header, err := c.exchange(c.request)
	if err != nil || !t.checksValues {
		return err
	}
	// A key that the node had to fetch is also right.
	body := c.body.Bytes()
	if !bytes.Equal(body, c.expected) && t.batchKeyCount > 0 {
		body = bytes.ReplaceAll(body, []byte(`"source":"origin"`), []byte(`"source":"local"`))
	}
	if !bytes.Equal(body, c.expected) || t.batchKeyCount == 0 && (header.Get("Lodestar-State") != "fresh" || header.Get("Lodestar-Version") != "1") {
		return fmt.Errorf("reply to %.60q is %.200q with %v, expected %.200q, fresh at version 1", c.request, body, header, c.expected)
	}
	return nil
}

// appendKey appends a random key, percent-encoded, and stores its value in c.value.
func (t *traffic) appendKey(destination []byte, c *connection) []byte {
	key := dataset.AppendKeyAt(nil, t.drawKey(c.random))
	c.value, _ = t.data.AppendValue(c.value[:0], key)
	return append(destination, url.QueryEscape(string(key))...)
}

type connection struct {
	socket                   net.Conn
	reader                   *bufio.Reader
	random                   *rand.Rand
	request, expected, value []byte
	body                     bytes.Buffer
}

// exchange sends request, and reads a 200 response's body into c.body.
func (c *connection) exchange(request []byte) (http.Header, error) {
	if _, err := c.socket.Write(request); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	c.body.Reset()
	if _, err = io.Copy(&c.body, response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("reply to %.60q is %s %.200q, expected 200", request, response.Status, c.body.Bytes())
	}
	return response.Header, err
}
