# The status headline

The headline described processes. It was a green "All processes are ready" with 73% of reads, or a third of writes, refused. "Warm" averaged the
reachable nodes' transfers, so it was 100% with one of three nodes back, and with 2% of the keys after every region was wiped.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where shares come from | A sliding window in each node: more state on the read path, and absent from older nodes | Differences of counters between polls. `lodestar status` polls twice, so its text takes 0.5 s longer, and two timeouts if a process hangs. `--json` polls once. |
| Gateways and nodes | One sum, which counts a forwarded read twice and a retried refusal as a failure | Separate sentences |
| The size of the key space | The fullest region, which says 100% when all are empty; the local share of reads, which skew inflates and idleness removes | The origin's estimate. The former figure stays as "Loaded", with unreachable nodes' partitions in its denominator, because it answers whether a transfer is finished. |
| Nodes that failed for good | Listing them as processes, which would make `status --wait` fail after any replacement | A separate list that impairs the headline until they are removed |
| Plots on a phone | Scrolling the wide plot to its end, which hides the scale | A second layout, 400 units wide. The page carries both. |

The rejected options were not built.
