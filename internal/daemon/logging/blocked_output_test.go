package logging

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedOutputDelaysCallersOnceAndKeepsWholeRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queued, record, start := NewQueuedWriter(writer), strings.Repeat("x", 999)+"\n", time.Now()
		const recordCount = 1000
		for range recordCount {
			_, _ = queued.Write([]byte(record))
		}
		if elapsed := time.Since(start); elapsed != writeTimeout {
			t.Errorf("the writes took %v, expected %v", elapsed, writeTimeout)
		}
		go func() {
			queued.Flush()
			_ = writer.Close()
		}()
		output, _ := io.ReadAll(reader)
		if count := bytes.Count(output, []byte(record)); count*len(record) != len(output) || len(output) < maxQueuedBytes || len(output) > maxQueuedBytes+2*len(record) {
			t.Errorf("output has %d bytes and %d records, expected whole records of about %d bytes", len(output), count, maxQueuedBytes)
		}
		if droppedBytes, expected := queued.droppedBytes.Load(), int64(recordCount*len(record)-len(output)); droppedBytes != expected {
			t.Errorf("droppedBytes = %d, expected %d", droppedBytes, expected)
		}
	})
}

func TestServerSurvivesFullOrClosedStderr(t *testing.T) {
	const childVariable = "LODESTAR_TEST_LOG_CHILD"
	if os.Getenv(childVariable) != "" {
		logger := NewServerLogger(Options{}, nil)
		for range maxRecordsPerWindow {
			logger.Error(strings.Repeat("x", 128<<10))
		}
		Stderr.Flush()
		syscall.Exit(0)
	}
	for _, isClosed := range []bool{false, true} {
		reader, writer, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		if isClosed {
			_ = reader.Close()
		}
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
		timer := time.AfterFunc(20*time.Second, func() { _ = child.Process.Kill() })
		if err := child.Run(); err != nil {
			t.Errorf("isClosed = %v: %v, expected exit code 0", isClosed, err)
		}
		timer.Stop()
		_, _ = reader.Close(), writer.Close()
	}
}
