# A small gateway exceeded its memory on a machine with many cores

- **Found by:** the new test of a gateway's memory, in its first run on 32 cores.
- **Symptom:** with `gateway.memory` at 96 MiB and values of 1 MiB, the peak was 157 to 167 MB. With 2 to 8 threads it was 72 to 83 MB.
- **Cause:** the runtime and the servers keep caches and buffers per thread. A cache node bounded its threads by its memory, and a gateway did not.
- **Fix:** both use one rule, a thread per 32 MiB.
- **Test:** `TestSmallestGatewayStaysWithinItsMemory`, now with `GOMAXPROCS=32` on any machine. It failed without the fix.
- **Failed attempts:** none.
- **Cost:** a gateway with the default memory uses at most 32 threads.
