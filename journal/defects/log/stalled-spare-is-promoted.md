# A spare with a stalled disk stopped every write

- **Found by:** a model tester, on real processes.
- **Symptom:** one replica died, the spare was promoted, and the two healthy replicas committed nothing.
- **Cause:** the leader promoted a learner that had been *sent* every entry. Four voters need three disks, so not even the dead replica's demotion could commit.
- **Fix:** before a promotion that enlarges the quorum, the leader appends an empty entry. The learner and a quorum must store it within 2 s. That covers a returning regular replica too.
- **Rejected:** comparing the learner's acknowledgements with the last entry. An idle log shows no lag.
- **Test:** both cases of `TestSpareWithAStalledDiskIsNotPromoted` committed nothing for 10 s without the fix.
- **Cost:** such a promotion takes about 100 ms longer. A disk that stalls in the two round trips after the probe still stops the log, until it or the dead replica returns.
