# A node on a slow link never caught up with the log

- **Found by** an independent model tester of overload.
- **Symptom.** After a pause of 6 s, the node changed its replica 64 times while its lag grew.
- **Cause.** Heads queued behind the replayed records, so the source counted as failed, and each change discarded the records in transit.
- **Fix.** A node without a fresh proof keeps a source that delivers records, for up to 3 s without a head. That time doubles with each source that it leaves before its next proof.
- **Failed attempts.** A fixed 3 s only moves the livelock to a link whose queue is longer.
- **Test.** `TestSourceStaysWhileItReplaysBacklog`.
- **Cost.** Such a node leaves a dead source after 1 s instead of 350 ms, and one that sends only records after 3 s or more.
