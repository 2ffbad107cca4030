# Scenarios as data

**Problem.** About thirty fault scenarios must run at a full size with speed targets, and at a small size in CI without them, and
users must be able to write their own.

| Choice | Options | Decision |
| --- | --- | --- |
| Timing | Absolute times; a sequence of delays with named marks | Marks. A rolling restart, an export and a warm-up take an unknown time, and windows must start when they end. |
| Small size | A second file per scenario; scale factors | Factors, with `small_after` where a real constant (the 2 s bound, retention) must not shrink. |
| Targets | Tables with a field per measure; one-line expressions | Expressions. The report prints the same text beside the figure. |
| Ports | Bind port 0 and reuse the number; reserved blocks below the ephemeral range | Blocks. An outgoing connection can take an ephemeral port while its process is down. |

All the small scenarios and the `up` tests took 53 s on 32 shared cores, ten fleets at a time.

## Wrong guesses

- **A pause longer than retention makes a gap.** It did not: with 2 s of retention and a 7.2 s pause at 90 writes/s,
  `lodestar_log_gaps_total` stayed 0. A replica keeps sending to a paused node until 2 MiB of its own buffer and the kernel's are
  full, so the node had every record waiting for it. The scenario's check on the counter showed that the fault had not happened.
  It now writes 64 MB of records at the start of the pause, and the node counts 1 gap. The check is unchanged.
- **A read that is scheduled 3 s before a heal is answered before it.** With four full-size fleets on the machine (load average
  150-180 on 32 cores) the load generator sent reads seconds late, and 0.14% of them got fresh answers. The check now counts replies
  that *arrive* before the heal, over a longer window, and the report counts late sends.
- **A relative target is enough for the small memory.** "Within 1 point of the earlier share" passed at 0.3% fresh on that
  overloaded machine. The scenario also requires 80%.
- **A named integer or string type gets `UnmarshalText`.** go-toml sets it directly when the kinds match, so `region_rtt = 60` was
  60 ns and an unknown action was accepted. Both are now structs.
- **`--preload 0.2` holds the hot 20%.** The load's popularity is unrelated to item ids. `small-memory` instead writes the hottest
  20% of items before the load starts.

## Designs that would have measured nothing

- "Misses resume" as the longest gap between origin answers: with two admission servers, the survivor keeps that gap short while
  half of the misses fail. The scenarios also require 99% of the reads of non-preloaded keys to be fresh.
- Killing a fixed node as the donor: it may not be sending. The selector picks a node whose sent-bytes counter is rising, and a check
  requires partitions that are still warming after its death.
- A file-size limit as the full disk also fails the process's log file, and with it the explanation. Children therefore log
  through a pipe.
