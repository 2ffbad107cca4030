package main

import (
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/router"
)

func init() { connectByAPI["callback"] = connectRouter }

// pageRead is a page in the router's own API, which the gateway uses.
type pageRead struct {
	operations                   [pageKeys]router.Operation
	submitted                    []*router.Operation
	task                         router.Task
	finishedCount, answeredCount int
	finish                       func(bool)
}

var pageReadPool sync.Pool

func (p *pageRead) HandleOutcome(outcome *router.Outcome) {
	if len(outcome.Value) == valueBytes {
		p.answeredCount++
	}
	p.finishedCount++
	if p.finishedCount == pageKeys {
		p.finish(p.answeredCount == pageKeys)
		pageReadPool.Put(p)
	}
}

func connectRouter(seed string, pages [][]string) startPage {
	driver := router.NewDriver(router.Config{Seeds: []string{seed}}, router.DriverOptions{})
	for hasStarted := false; !hasStarted; time.Sleep(router.TickInterval) {
		driver.Do(func(clock.Instant) { hasStarted, _ = driver.Router.CheckStartup() }) // After an error, no page is answered.
	}
	pageReadPool.New = func() any {
		p := new(pageRead)
		for index := range p.operations {
			p.operations[index].Handler = p
			p.submitted = append(p.submitted, &p.operations[index])
		}
		p.task.Run = func(now clock.Instant) { driver.Router.Submit(now, p.submitted...) }
		return p
	}
	return func(index int, finish func(bool)) {
		p := pageReadPool.Get().(*pageRead)
		p.finishedCount, p.answeredCount, p.finish = 0, 0, finish
		for keyIndex, operation := range p.submitted {
			operation.Key = append(operation.Key[:0], pages[index][keyIndex]...)
		}
		driver.Post(&p.task)
	}
}
