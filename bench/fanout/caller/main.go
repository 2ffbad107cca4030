// Command caller offers pages of 8 items, open loop, and reports its own CPU time per key.
// This file uses only the public client, so it also builds in a checkout of an earlier release.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/lodestar/client"
)

const (
	pageKeys, valueBytes = 24, 100
	freshLimit           = 250 * time.Millisecond
)

// startPage starts the read of pages[index], which ends with a call of finish.
type startPage func(index int, finish func(isAnswered bool))

var startersByAPI = map[string]func(fleet *client.Client, pages [][]string) startPage{"MGet": newBlockingStarter}

func newBlockingStarter(fleet *client.Client, pages [][]string) startPage {
	return func(index int, finish func(bool)) {
		go func() {
			results, _ := fleet.MGet(context.Background(), pages[index]) // Each result has its error.
			finish(isAnswered(results))
		}()
	}
}

func isAnswered(results []client.KeyResult) bool {
	for index := range results {
		if len(results[index].Value) != valueBytes {
			return false
		}
	}
	return len(results) == pageKeys
}

func drawPages() [][]string {
	zipf, pages := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.001, 1, 600_000_000), make([][]string, 2000)
	for index := range pages {
		for len(pages[index]) < pageKeys {
			tag := fmt.Sprintf(":{%d}", zipf.Uint64())
			pages[index] = append(pages[index], "price"+tag, "stock"+tag, "catalog"+tag)
		}
	}
	return pages
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Both arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	keyRate, duration := flag.Int("rate", 500_000, "keys per second"), flag.Duration("duration", 4*time.Second, "length of the run")
	api := flag.String("api", "MGet", "MGet or StartMGet")
	flag.Parse()
	fleet, err := client.New(context.Background(), client.Options{Addrs: flag.Args()})
	if err != nil {
		log.Fatal(err)
	}
	pages := drawPages()
	start, spacing := startersByAPI[*api](fleet, pages), time.Second*pageKeys/time.Duration(*keyRate)
	latencies := make([]time.Duration, *duration/spacing)
	var pending sync.WaitGroup
	pending.Add(len(latencies))
	startedAt, cpuBefore := time.Now(), getCPUTime()
	for index := range latencies {
		dueAt := startedAt.Add(time.Duration(index) * spacing)
		time.Sleep(time.Until(dueAt))
		start(index%len(pages), func(isAnswered bool) {
			latencies[index] = time.Hour
			if isAnswered {
				latencies[index] = time.Since(dueAt)
			}
			pending.Done()
		})
	}
	pending.Wait()
	cpuTime, pageCount := getCPUTime()-cpuBefore, len(latencies)
	slices.Sort(latencies)
	freshCount, _ := slices.BinarySearch(latencies, freshLimit)
	fmt.Printf("%s at %d keys/s: %d ns per key, %.2f%% in time, page p50 %v, p99 %v\n", *api, *keyRate, int(cpuTime)/(pageCount*pageKeys),
		100*float64(freshCount)/float64(pageCount), latencies[pageCount/2].Round(10*time.Microsecond), latencies[pageCount*99/100].Round(10*time.Microsecond))
}
