# A restarted region reads the origin beside a paused one

**Found by** an independent model tester of the warm-up, on 60 nodes with regions 200 ms apart: one to three origin reads in 6 of 8 runs, and none when one node restarted alone.

**Cause,** shown in virtual time and not yet confirmed on real processes. A starting node dials the owners of its own partitions at once, and all others from a queue of 20 a second. While its neighbors are still starting,
it also looks up their keys, and dials those owners on demand. TCP, TLS and the first ping take three round trips, 600 ms, but a fill waits 500 ms for an owner that has not answered. With the third region paused, nobody else has the key.
In `TestRestartedRegionAwaitsTheHandshakeOfAWarmOwner`, 66 of 100 such reads reach the origin, and none once the links are up.

**Open.** That test is the expected failure. Neither option was built:

| Option | Objection |
| --- | --- |
| Wait for the handshake | A paused owner looks the same for the first two round trips, and a key that no region holds would then time out instead of being read within the budget. |
| Report ready after all dials | 30 s at 600 nodes. |
