# Writes were acknowledged after the URL had moved

**Found by** an independent model tester of the documented limits.

**Symptom.** For up to 100 ms after an address moved to a new primary, writes were acknowledged on the former one, and `STRICT` read it.

**Cause.** A connection attempt counted as evidence for 100 ms. The model test excused 2 s after such a switchover.

**Fix.** A request shares only an attempt that starts after it. The model's exemption is gone.

**Tests.** `TestProgressNeedsADialFromAfterTheRequest`, `TestEachDialStartsAfterItsRequestAndIsPaced`.

**Cost.** Under steady misses, writes or `STRICT` reads, each origin opens up to 100 connections a second to each listed server instead of 10, two at a time.
Each such request takes at least one handshake. In one 5 s run of consecutive progress requests, on loopback with SCRAM, the server counted 477 sessions
instead of 52, and a request took 10.5 ms, against 10.6 ms before.
