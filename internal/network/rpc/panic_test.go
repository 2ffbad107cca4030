package rpc

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestPanicInTurnEndsProcess(t *testing.T) {
	const childVariable = "LODESTAR_TEST_PANIC_IN_TURN"
	if os.Getenv(childVariable) != "" {
		defer func() { _ = recover() }() // As net/http does around a handler.
		NewLoop(nil, slog.Default()).Do(func() { panic("injected fault") })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, _ := child.CombinedOutput()
	text := string(output)
	if code := child.ProcessState.ExitCode(); code != 2 || !strings.Contains(text, "panic: injected fault") || !strings.Contains(text, "panic_test.go") {
		t.Fatalf("exit code = %d with output %q, expected 2 with the panic and its stack", code, text)
	}
}
