// Command application reads and writes through the Go client until its input ends. It
// uses only the released API, and exits with status 1 if a read or a write fails or breaks a promise.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/client"
)

var readCount, writeCount, failureCount atomic.Int64

func main() {
	bypassesGateways := flag.Bool("bypass-gateways", false, "connect to the cache nodes")
	flag.Parse()
	log.SetFlags(log.Lmicroseconds)
	fleet, err := client.New(context.Background(), client.Options{Addrs: flag.Args(), BypassesGateways: *bypassesGateways})
	if err != nil {
		log.Fatal(err)
	}
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	for index := range 16 {
		workers.Go(func() {
			w := worker{fleet: fleet, key: fmt.Sprintf("price:{%d-%d}", os.Getpid(), index), values: map[uint64]string{}, versionByNode: map[string]uint64{}}
			for step := 0; !isStopped.Load(); step++ {
				if step%10 == 0 {
					w.writeKey(fmt.Sprint(step))
				}
				w.readPage()
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	isStopped.Store(true)
	workers.Wait()
	fmt.Printf("%d reads, %d writes, %d failures\n", readCount.Load(), writeCount.Load(), failureCount.Load())
	if failureCount.Load() > 0 || writeCount.Load() == 0 {
		os.Exit(1)
	}
}

func reportFailure(format string, values ...any) {
	if failureCount.Add(1) <= 10 {
		log.Printf(format, values...)
	}
}

type acknowledgement struct {
	version    uint64
	receivedAt time.Time
}

// worker is the only writer of its key.
type worker struct {
	fleet            *client.Client
	key              string
	values           map[uint64]string
	versionByNode    map[string]uint64
	acknowledgements []acknowledgement
	// minVersion was acknowledged at least 2 s ago.
	minVersion uint64
}

func (w *worker) writeKey(value string) {
	writeCount.Add(1)
	written, err := w.fleet.Set(context.Background(), w.key, []byte(value))
	if err != nil {
		reportFailure("Set error = %v, expected none", err)
		return
	}
	w.values[written.Version], w.versionByNode[written.Node] = value, written.Version
	w.acknowledgements = append(w.acknowledgements, acknowledgement{written.Version, time.Now()})
}

func (w *worker) readPage() {
	for len(w.acknowledgements) > 0 && time.Since(w.acknowledgements[0].receivedAt) >= 2*time.Second {
		w.minVersion, w.acknowledgements = w.acknowledgements[0].version, w.acknowledgements[1:]
	}
	keys := []string{w.key}
	for range 23 {
		keys = append(keys, fmt.Sprintf("stock:{%d}", rand.N(100_000)))
	}
	readCount.Add(int64(len(keys)))
	results, err := w.fleet.MGet(context.Background(), keys)
	if err != nil {
		reportFailure("MGet error = %v, expected none", err)
		return
	}
	result := results[0]
	minVersion := max(w.minVersion, w.versionByNode[result.Node])
	if value, isKnown := w.values[result.Version]; result.Version < minVersion || isKnown && value != string(result.Value) {
		reportFailure("%s = %+v, expected at least version %d, with the value written at it", w.key, result, minVersion)
	}
	w.versionByNode[result.Node] = result.Version
	for _, result := range results[1:] {
		if result.Version != 1 || len(result.Value) != 16 {
			reportFailure("stock = %+v, expected 16 bytes at version 1", result)
		}
	}
}
