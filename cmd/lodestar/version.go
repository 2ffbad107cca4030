package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Println(getVersionLine())
	return err
}

// getVersionLine reports the module version, which the go command derives from the tag or the commit.
func getVersionLine() string {
	build, _ := debug.ReadBuildInfo()
	return fmt.Sprintf("lodestar %s %s %s/%s", build.Main.Version, build.GoVersion, runtime.GOOS, runtime.GOARCH)
}
