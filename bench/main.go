// Command bench runs Lodestar and its peers alternately on the same cores and
// data, and prints medians and ranges. It needs Linux and taskset.
package main

import "example.com/lodestar/bench/harness"

// Each benchmark's package is imported by a file of its own in this directory.
func main() { harness.Main() }
