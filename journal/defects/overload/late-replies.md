# Replies came after the request timeout

**Found by** independent model testers of recorded faults: up to 3.3 s with values of 1 MiB on nodes of 60 MiB.

**Reproduction.** On four shared cores, with random faults, small values gave no late reply in 281,370 operations. With 30% large values, 1,115 RESP replies took over 1.25 s, up to 2.05 s. The examined ones took about two timeouts and coincided with faults, which points away from CPU wait. Without pipelines or faults, 64 connections with large values were answered within 0.75 s. Pipelines of 32,000 commands against a paused origin ended within 1.21 s.

**Cause.** A value that does not fit in the connection's memory is dropped and read again, with a new timeout. So a command could wait for one timeout behind an earlier command, or for its own first read, and then for another.

**Partial fix.** After a slow failure, or a marked-stale reply, which also comes at the deadline, the second read and the commands that wait for it get no timeout of their own. That rule existed only for commands that had not been parsed. It also ended while further commands were still in the socket.

Two further runs had 602 and 1,877 late replies, up to 2.1 s; the faults differ between runs, so they show no improvement.

**Second fix.** After a slow success, the second read still got a new timeout. Keeping the first deadline was rejected: a reply larger than the memory takes any number of reads in turn, and would be refused on a healthy fleet. The timeout now pauses instead, from the last result of the connection's first reads until the value is read again. The runs with random faults were not repeated.

**Third fix.** That pause included the second reads of earlier values, so several slow ones in a pipeline added up. A timeout now runs whenever the node has any request of the connection, and pauses only for the client and for other connections' memory. An independent model tester then showed an `MGET` of 40 MB, read from 80 ms away, that never completed. So each second read of a reply that has begun gets a whole timeout, and such a reply can end late.

**Tests.** `TestValueThatIsReadAgainBehindATimeoutGetsNoTimeoutOfItsOwn` and `TestDroppedStaleValueGetsNoSecondTimeout` fail without the fix. So do `TestValueThatIsReadAgainAfterASlowAnswerKeepsItsDeadline` and `TestTimeoutRunsWhileEarlierValuesAreReadAgain`, which replaces a test that required the pause. `TestTimeoutPausesWhileTheClientReadsEarlierReplies` covers the pause that remains.

**Cost.** A dropped value behind a timeout is refused unless it is a hit. After a slow first read, so is one that takes longer than the rest of its timeout.

## A large reply's end stays unbounded

A reply of size S needs S/M reads in turn with memory M, and S can be 4 GiB. So an unlimited reply, bounded memory and a deadline for its end cannot all hold. One timeout for all its reads was built, as the third fix, and an `MGET` of 40 MB then failed on every attempt. Refusing such a command in advance would limit the reply's size instead, and a gateway has no disk to spill to. `TestReplyLargerThanTheMemoryEndsWithinTheTimeout` is an expected failure.
