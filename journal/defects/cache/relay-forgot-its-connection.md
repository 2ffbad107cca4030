# A relay forgot its connection within a pipeline

- **Found by** a model developer of the [reads between pipelined writes](../protocols/reads-between-pipelined-writes.md).
- **Symptom.** A gateway that was cut off from the origin relayed `SET k`, `GET k`, `SET k` for 50 keys through a third region. With regions 120 ms apart, it refused 49 reads and 98 writes at every attempt.
- **Cause.** The RESP server withholds the later writes until the first is acknowledged. The relay then had nothing pending, dropped the session, and sent the next write alone to select a connection again. That made three round trips of 365 ms, and the third did not fit in the request timeout.
- **Fix.** A write that was received before the session became idle resumes it. A later write still selects its route anew, so a sequential client is not tied to one node.
- **Tests.** `TestWithheldWritesUseTheConnectionOfTheirPredecessor` failed without it. The 50 keys now have no error at 120 ms. At 80 ms they take 0.50 s instead of 0.74.
- **Cost.** A withheld write is refused, not rerouted, if that node has just failed. It is also refused if under 1.5 round trips remain, so a single key's second write now needs a round trip below 376 ms, where 470 sufficed.
- **Limit.** Two round trips remain. With regions 160 ms apart, each takes 485 ms, and such a pipeline needs a longer `request_timeout`. Pipelines with longer chains of dependent commands were not measured again.
