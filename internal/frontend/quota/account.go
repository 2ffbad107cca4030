// Package quota shares a frontend.BufferLimit among clients, so that no client
// can hold all of it.
package quota

import (
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/frontend"
)

const (
	// MaxWait is how long a request waits for memory before it is refused.
	MaxWait = 400 * time.Millisecond
	// PollInterval is the time between attempts during that wait.
	PollInterval = 2 * time.Millisecond

	// The last half of a class's reserve is only for reservations of up to
	// smallBytes, so that large requests cannot starve small ones.
	smallBytes = 16 << 10
)

// Refusal is the result of a request for which no memory became available.
var Refusal = frontend.Result{
	Status: frontend.StatusRefused, Code: frontend.RefusalOverloaded, RetryAfter: 250 * time.Millisecond, Reason: "the node's client buffer memory is in use",
}

// Account is one client's part of one class of BufferLimit. It is safe for concurrent use.
type Account struct {
	BufferLimit *frontend.BufferLimit
	usedBytes   atomic.Int64
}

// Reserve takes memory without which the client cannot progress.
func (a *Account) Reserve(size int) bool {
	if size <= smallBytes {
		return a.reserveLeaving(size, 0)
	}
	return a.reserveLeaving(size, a.getHeadroomBytes())
}

// ReserveOptional takes memory that only adds speed or concurrency. It leaves
// at least as much free as the account then holds.
func (a *Account) ReserveOptional(size int) bool {
	return a.reserveLeaving(size, max(a.GetUsedBytes()+size, a.getHeadroomBytes()))
}

// ReserveRequest takes the memory of one of a client's concurrent requests. That is
// required while the account holds less than size, so a sole request needs no spare room.
func (a *Account) ReserveRequest(size int) bool {
	if a.GetUsedBytes() < size {
		return a.Reserve(size)
	}
	return a.ReserveOptional(size)
}

// ReserveWaiting retries Reserve for up to MaxWait.
func (a *Account) ReserveWaiting(size int) bool {
	for waited := time.Duration(0); !a.Reserve(size); waited += PollInterval {
		if waited >= MaxWait {
			return false
		}
		time.Sleep(PollInterval)
	}
	return true
}

// Overdraw takes memory that is already in use, even past the limit.
func (a *Account) Overdraw(size int) { a.Release(-size) }

// Release returns size bytes to the limit.
func (a *Account) Release(size int) {
	if size != 0 {
		a.usedBytes.Add(-int64(size))
		a.BufferLimit.Release(size)
	}
}

// ReleaseAll returns all the account's memory to the limit.
func (a *Account) ReleaseAll() { a.BufferLimit.Release(int(a.usedBytes.Swap(0))) }

// GetUsedBytes returns the bytes that the account holds.
func (a *Account) GetUsedBytes() int { return int(a.usedBytes.Load()) }

func (a *Account) getHeadroomBytes() int { return int(a.BufferLimit.GetReserveBytes() / 2) }

func (a *Account) reserveLeaving(size, freeBytes int) bool {
	if int64(size+freeBytes) > a.BufferLimit.GetAvailableBytes() || !a.BufferLimit.Reserve(size) {
		return false
	}
	a.usedBytes.Add(int64(size))
	return true
}
