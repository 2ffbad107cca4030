package logging

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/lodestar/internal/verify/knownissue"
)

func TestBlockedOutputDoesNotBlockCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer reader.Close()
		var hasReturned atomic.Bool
		go func() {
			New(writer, Options{}, nil).Error("record")
			hasReturned.Store(true)
		}()
		synctest.Wait()
		var symptom error
		if !hasReturned.Load() {
			symptom = errors.New("the logger blocks its caller while the output is not read")
		}
		knownissue.ExpectFailure(t, symptom)
	})
}
