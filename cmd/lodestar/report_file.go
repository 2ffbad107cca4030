package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/verify/report"
	"example.com/lodestar/internal/verify/scoring"
)

type reportFlags struct {
	Report reportPath `placeholder:"FILE" help:"Also write the results as one HTML file, with plots on which the faults are marked."`
}

type reportPath string

// Validate is called by the flag parser, so that a path that cannot be written does not waste a run.
func (p reportPath) Validate() error {
	path := string(p)
	if path == "" {
		return nil
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return fmt.Errorf("%s is a directory, expected a file", path)
	} else if err != nil {
		path = filepath.Dir(path)
	}
	if err := unix.Access(path, unix.W_OK); err != nil {
		return fmt.Errorf("cannot write to %s: %w", path, err)
	}
	return nil
}

// AfterApply is called by the flag parser. It empties an earlier report, which a run without a result would leave as its own.
func (p reportPath) AfterApply() error {
	file, err := os.OpenFile(string(p), os.O_WRONLY|os.O_TRUNC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return file.Close()
}

func (f reportFlags) writeReportFile(result *scoring.Report) error {
	if f.Report == "" {
		return nil
	}
	verdict := "failed"
	if result.IsPassed {
		verdict = "passed"
	}
	document := report.Document{
		Title: fmt.Sprintf("Lodestar: %s %s", result.Scenario, verdict), Timeline: result.Timeline, Text: strings.TrimSpace(result.String()),
		Subtitle: time.Now().UTC().Format("2006-01-02 15:04 UTC, ") + getVersionLine(),
	}
	if err := report.WriteFile(string(f.Report), document); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}
