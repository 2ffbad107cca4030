package load

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"

	"example.com/lodestar/internal/origin/dataset"
)

// Fill writes every key of data, with its base value, to the server at address.
func Fill(ctx context.Context, address string, protocol Protocol, data dataset.Dataset) error {
	const batchBytes = 256 << 10
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	codec := valueCodec{dataset: data}
	var batch []byte
	for next, keyCount := keyIndex(0), keyIndex(data.CountKeys()); next < keyCount; {
		first := next
		for batch = batch[:0]; next < keyCount && len(batch) < batchBytes; next++ {
			key, value := codec.buildEntry(next, 0)
			batch = protocol.appendWrite(batch, key, value)
		}
		if _, err := socket.Write(batch); err != nil {
			return err
		}
		expected := strings.Repeat(protocol.getWriteReply(), int(next-first))
		replies := make([]byte, len(expected))
		if _, err := io.ReadFull(socket, replies); err != nil || string(replies) != expected {
			return fmt.Errorf("fill %s: replies are %.80q with error %v, expected only %q", address, replies, err, protocol.getWriteReply()) //nolint:errorlint // err may be nil.
		}
	}
	return nil
}
