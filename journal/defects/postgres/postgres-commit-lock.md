# Terminating an earlier writer skipped its wait for a standby

**Found by** a model developer, by reading, during [an earlier fix](postgres-cancelled-standby-wait.md).

**Symptom.** With the synchronous standby down, a `STRICT` read returned a write that no standby had, so a failover would lose it.

**Cause.** A new session terminates the writers of earlier ones, and spared only one whose `wait_event` was `SyncRep`. A backend that is signalled while it flushes its commit record completes the commit, and leaves that wait at once.

**Fix.** If its commit can wait for a standby, a write's last statement takes a transaction-level advisory lock on its backend's process ID. The server releases that only after the wait. A new session signals a backend only while it holds that lock itself.

**Rejected, not built.** Sparing more wait events: a running backend has none, and one can change before the signal. Terminating no writer: each lost connection would refuse writes until the server noticed.

**Test.** `TestWriterFenceSparesABackendThatFlushesItsCommit` extends the flush with `commit_delay`, and runs the new session's query during it. It read the unreplicated value in 5 of 5 runs before.

**Cost.** The role needs `EXECUTE` on two more functions, which it has by default. With synchronous standbys, writes are refused for as long as an earlier writer holds its lock: during a slow deferred trigger, or until the server's TCP keepalive fails if the network was cut between the last statement and the commit message.

**Writers of the previous release** take no lock. A model developer killed such an origin during a pipeline of slow commits, and started the new one. In 4 of 4 runs the server logged that it had cancelled a wait for its standby.
While there are synchronous standbys, a new session now signals only a backend that waits for its client, and 0 of 4 runs logged it. `TestWriterFenceSignalsOnlyABackendThatCannotBeCommitting` failed before.
The cost: writes are refused until the earlier backend has run what it had received, which took 5 s for commits of 100 ms behind a proxy that kept the connection open, and 0.15 s without one.
With triggers of 1.5 s, an independent model tester saw writes resume 5.8 s after an upgrade and 1.3 s after a restart, instead of 0.4 and 0.2 s.

A delayed commit message of the previous release could still arrive between the query's reading of `wait_event` and its signal. That write was never acknowledged, and reads show what SQL shows.
Never signalling such a writer would refuse writes until the server's TCP keepalive fails, if the earlier origin's machine has died.
