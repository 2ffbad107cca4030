// Package fatal ends the process after a panic that must not be recovered.
package fatal

import (
	"fmt"
	"os"
	"runtime/debug"
)

// ExitOnPanic is deferred, and does what the runtime does for an unrecovered panic. It is for code that holds a shared
// mutex in its caller's goroutine. A caller that recovers, such as net/http, would leave a live process with that mutex locked.
func ExitOnPanic() {
	if cause := recover(); cause != nil {
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", cause, debug.Stack())
		os.Exit(2)
	}
}
