# A very low transfer rate copied one entry per round trip

- **Found by:** the simulation, on seed 7101249.
- **Symptom:** two nodes were still copying a scan of 93 keys 29 s after the last fault, at a fifth of their `transfer_rate` of 2 KiB/s.
- **Cause:** a chunk held 20 ms of the rate, which was 40 bytes, and a partition gets one chunk per round trip.
- **Fix:** the rate limits a chunk to no less than 256 bytes. The seed then passes with its timeout unchanged.
- **Test:** `TestLowTransferRateIsNotLimitedToOneEntryPerRoundTrip`.
- **Cost:** none above 12.5 KiB/s. A node with fewer partitions than a round trip has periods of 20 ms still stays below a higher rate.
