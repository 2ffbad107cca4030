# Leads on the log, the clock and security

An independent model reviewer listed these from the project's history, and a model developer tried them.

## Changed

**The guard against open access off loopback.** It bound the port first, and closed it if the address was wrong. It now refuses first (`TestOpenAccessIsRefusedBeforeTheAddressIsBound`).
In a network namespace, all five roles refused `0.0.0.0`, `::`, an interface's address and its IPv4-mapped form. The status page refused too, and all 22 ports of `lodestar up` were on 127.0.0.1.

## Reproduced, and open

**A pause that the clock omits.** `TestPauseThatTheClockOmitsEndsTheProof`, an expected failure, gets a value that was replaced 5 s before. If a hypervisor stops all of a guest's clocks, the node's state after the pause
equals that before it. Only a message could tell them apart, so the one fix is a round trip for each read, which is `STRICT`. A suspension is counted: in a time namespace that shifted only `CLOCK_BOOTTIME` by 1,000,000 s, `clock.Now` moved by as much. [A pause that only the wall clock counts](../cache/pause-counted-by-the-wall-clock.md) is fixed.

**A log of two replicas with one lost disk** did not recover. That was [fixed later](log-of-two-replicas.md).

**Panics of the origin on a failing disk.** An independent model tester saw `panic: syscall.Errno(5)` and "unlock of unlocked mutex" in a power-cut run. A model developer made each of the 82 writes of a start, four commits
and a flush return EIO, once and lastingly. 48 of those 164 runs panicked, with these messages among others. Pebble panics on purpose after a failed directory sync, and a failed `Open` races with its own goroutines.
No run hung, and each store reopened with every acknowledged commit, once [one false refusal](../origin/incomplete-origin-directory.md#a-crash-between-two-wals) was fixed. The process must end in any case, so the panics remain.

## Not reproduced

**`fsync` returns EIO.** strace injected it into one, two and three replicas of a real fleet. Each exited with the error. Writes went on with one, none was acknowledged with two or three, and every acknowledged write was readable after the restarts.
The injection leaves the data intact. A kernel that drops it makes the disk an old or corrupt one, which other tests cover; [one gap was closed later](log-on-an-unfinished-copy.md#a-failed-sync). The simulated origin also exited, and acknowledged nothing.

**A rejoining replica stays behind the trim point.** On virtual time it was ready within 12 s in all 12 cases: 9.5 to 38 MB/s of writes, about 3 to 7 s of retention, round trips of 60 to 300 ms, and a leader's link of 2.4 to 3 times the writes.
`TestRejoiningReplicaOvertakesTrimPoint` keeps one. Retention below the time that a snapshot takes to arrive was not tried.

**Raft outside its contract.** In the source of v3.7.0, `Storage.Entries` has three users. The two that cannot take an empty result read only unapplied entries, which are always in memory.
`maybeSendAppend` sends nothing or an empty append, and `slice` adds no unstable entries to a short result. Reporting entries as stored early releases only Raft's copy: acknowledgements, the leader's own included, wait for the disk.
1,500 seeds of random faults with torn writes found no violation. `go.mod` fixes the version; check these points on an upgrade.

## Read, and neither a serious hole nor a broken promise

| Lead | Reason |
| --- | --- |
| A role shares one certificate, and there is no revocation list | `certs issue` gives each machine its own keys, and a CA rotation revokes them. Abuse needs a machine's private key, and the documents say what that allows. |
| Secrets are stored as unsalted SHA-256 | Generated tokens have 128 random bits. A chosen password needs 16 characters, and its digest lies beside the role's private key, which allows more. |
| No encryption on disk, and no post-quantum key exchange between roles | Neither is promised. |
| A `--host` outside the certificate only warns | Clients reject the node, so nothing is disclosed. Those that use the name `lodestar.internal` work, and a refusal would break them. |
| Misspelled keys spend permits | They stay within the budget, like any absent key. |
| `columns = ["*"]` exposes later columns | The operator asks for it. |
| A client that stops within 256 bytes of a command stays open | It holds no more than an idle connection, and must still authenticate within 10 s. |
| The rate limit drops records of forbidden RPCs | The connection is closed regardless. The first 20 in 10 s are logged, and the next record counts the rest. |
