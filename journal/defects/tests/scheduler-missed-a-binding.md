# A pod stayed pending, and a mutant survived

One run of CI failed on both, after the same commit had passed in full.

## `TestThreeRegions`

- **Symptom:** `helm install --wait` timed out. One cache pod had no node after two minutes, although its claim was bound.
- **Cause:** [a race in Kubernetes' scheduler](https://github.com/kubernetes/kubernetes/issues/93552). The binding requeues the pod before the volume plugin's own cache has it, so the pod is rejected again.
  Any later volume would requeue it, so only an installation's last pod waits, for five minutes.
- **Proof:** a loop created one claim and one pod at a time, on seven contended cores. 9 of 2,453 pods were still rejected for an unbound claim after 20 s, while the claim was bound.
- **Fix:** the test's scheduler runs without its volume plugins, which decide nothing, because every node reaches every volume. The test's kubelet waits for the binding. In the same loop, 0 of 1,342 pods waited.
- **Rejected:** a shorter period for the scheduler's retry, which would keep the race.

## The mutant `gapNeedsANewStream`

- **Cause:** from reading, its test against PostgreSQL passes whenever another rule replaces the stream first, such as the one for a new generation.
- **Fix:** `TestPreparedSessionContinuesOnlyItsGenerations` catches it, and its sibling, without a server. The tests against PostgreSQL remain.
- **Search:** every mutant then ran repeatedly for 5 s, up to 20 times, on contended cores. 75 whose tests use real sockets, disks or goroutines ran up to 40 times. None survived.
  Most of those that need PostgreSQL had time for only one run, so they are not proved deterministic.
