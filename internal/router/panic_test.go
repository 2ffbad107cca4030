package router

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.com/lodestar/internal/clock"
)

func TestRecoveredPanicLeavesNoDispatcherLocked(t *testing.T) {
	const childVariable = "LODESTAR_TEST_PANIC_IN_DISPATCHER"
	if os.Getenv(childVariable) != "" {
		defer func() { _ = recover() }() // As net/http does around a handler.
		NewDriver(Config{DispatcherCount: 1}, DriverOptions{}).Do(func(clock.Instant) { panic("injected fault") })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, _ := child.CombinedOutput()
	if code, text := child.ProcessState.ExitCode(), string(output); code != 2 || !strings.Contains(text, "panic: injected fault") || !strings.Contains(text, "panic_test.go") {
		t.Fatalf("exit code = %d with output %q, expected 2 with the panic and its stack", code, text)
	}
}
