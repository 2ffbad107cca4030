package protocol

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgx/v5/pgproto3"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

func encodeMessages(t testing.TB, messages ...pgproto3.BackendMessage) (data []byte) {
	for _, message := range messages {
		var err error
		if data, err = message.Encode(data); err != nil {
			t.Fatal(err)
		}
	}
	return data
}

func TestLimiterSkipsOnlyTheExcessOfUsersData(t *testing.T) {
	third, large := make([]byte, maxMessageBytes/3), bytes.Repeat([]byte("é"), maxMessageBytes)
	describe := func(tableID uint32) *pgproto3.RowDescription {
		return &pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{Name: []byte("id"), TableOID: tableID}}}
	}
	row := func(values ...[]byte) *pgproto3.DataRow { return &pgproto3.DataRow{Values: values} }
	skipped, small := []byte(mapping.SkippedText), large[:smallColumnBytes]
	input := encodeMessages(t, describe(firstUserID), row(third, large, nil, third, third, small), describe(0), row(large),
		&pgproto3.NoticeResponse{Code: "01000", Message: "x" + string(large), Hint: "kept"}, &pgproto3.ReadyForQuery{TxStatus: 'I'})
	expected := encodeMessages(t, describe(firstUserID), row(third, skipped, nil, third, skipped, small), describe(0), row(large),
		&pgproto3.NoticeResponse{Code: "01000", Message: "x" + string(large[:smallColumnBytes-2]), Hint: "kept"}, &pgproto3.ReadyForQuery{TxStatus: 'I'})
	output, err := io.ReadAll(newMessageLimiter(iotest.HalfReader(bytes.NewReader(input))))
	if err != nil || !bytes.Equal(output, expected) {
		t.Errorf("the output has %d bytes and the error %v, expected %d other bytes", len(output), err, len(expected))
	}
	frontend := BuildLimitedFrontend(bytes.NewReader(input[:maxMessageBytes]), io.Discard)
	_, err = frontend.Receive()
	if message, rowErr := frontend.Receive(); err != nil || !errors.Is(rowErr, io.ErrUnexpectedEOF) {
		t.Errorf("a truncated row gave %T and the errors %v and %v, expected an unexpected EOF", message, err, rowErr)
	}
}

func BenchmarkMessageLimiter(b *testing.B) {
	const messageCount = 10_000
	data := bytes.Repeat(encodeMessages(b, &pgproto3.CopyData{Data: bytes.Repeat([]byte{'w'}, 100)}), messageCount)
	for name, buildFrontend := range map[string]func(io.Reader, io.Writer) *pgproto3.Frontend{"with": BuildLimitedFrontend, "without": pgproto3.NewFrontend} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				input := buildFrontend(bytes.NewReader(data), io.Discard)
				for range messageCount {
					if _, err := input.Receive(); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*messageCount), "ns/message")
		})
	}
}
