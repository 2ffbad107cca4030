# A substitute waited for the stalled owner again

- **Found by:** seed 1 of `TestReadsStayFreshWhileHostsStall`, whose schedule moved with a change of the warm-up's dials.
- **Symptom:** one page took 255 ms, a second after its region's restart, although a steady host had each key.
- **Cause:** the gateway had detected the local owner's first stall, and gave the reads to another local node. That one waited 240 ms before it asked another region. Only an owner that *kept* stalling sent reads straight there.
- **Fix:** so does one that is stalled now. Writes and the reads of a disconnected owner still use a substitute.
- **Test:** `TestReadOfAStalledOwnersKeyGoesToTheRemoteOwner`.

**The share of late reads did not fall.** In the seeds 101 to 140 of that case, 8990905d had 84 of 4.3 million, the build before this fix 81, and the one with it 99. Reads that no exemption covers were 3, 0 and 0.
In the seeds 1 to 16 they were 0, 6 and 24, the last all in seed 9, which was not traced. So the test still fails for about one seed in 50, on every build; CI runs seed 1.
