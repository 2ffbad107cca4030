// Command bench runs Lodestar and its peers alternately on the same cores and
// data, and prints medians and ranges. It needs Linux and taskset.
package main

import (
	"example.com/lodestar/bench/harness"

	// Each package registers its benchmarks.
	_ "example.com/lodestar/bench/alternatives"
	_ "example.com/lodestar/bench/bulk"
	_ "example.com/lodestar/bench/coldrestart"
	_ "example.com/lodestar/bench/commands"
	_ "example.com/lodestar/bench/encryption"
	_ "example.com/lodestar/bench/forward"
	_ "example.com/lodestar/bench/goclient"
	_ "example.com/lodestar/bench/hitratio"
	_ "example.com/lodestar/bench/httpread"
	_ "example.com/lodestar/bench/lists"
	_ "example.com/lodestar/bench/reads"
)

func main() { harness.Main() }
