# Incomplete replies took a gateway past its memory limit

- **Found by** a model developer of the [nodes' receive budget](../cache/receive-buffers-of-many-peers.md).
- **Symptom.** A gateway of 96 MiB read 200 values of 1 MB from 100 nodes, four times. It peaked at 116 MiB, and at 123 with each node's link limited to 12 Mbit/s.
- **Cause.** Each connection to a node held its incomplete frame, and nothing bounded their sum.
- **Fix.** Frames over 64 KiB reserve their size in one limit. Of a frame that does not fit, the router keeps the first 8 KiB, which hold all but the last value, and discards the rest as it arrives. That read is sent again once half of the limit is free. A write keeps its acknowledgement, and loses only its returned state. The protocol is unchanged.
- **Failed attempt.** Resending at once used up a read's eight attempts, and refused 51 of 800 reads on fast links. On a congested network, such resends could also cause further discards.
- **Rejected, not built.** Waiting for the memory would let slow nodes delay healthy ones, as it did between nodes.
- **Tests.** The four in the router's `reply_memory_test.go` fail with the limit disabled.
- **Cost.** The limit holds about 13 such values at 96 MiB, and 44 at 1 GiB. If more nodes than that send one at once, and a second transfer does not fit in the timeout, the read is refused. Each row is one run of each version.

| Gateway, links | Peak MiB before | After | Answered of 800 before | After |
| --- | ---: | ---: | ---: | ---: |
| 96 MiB, fast, `STRLEN` | 116 | 72 | 500 | 800 |
| 96 MiB, 12 Mbit/s, `STRLEN` | 123 | 67 | 312 | 24 |
| 1 GiB, fast, `GET` | 712 | 797 | 693 | 800 |
| 1 GiB, 12 Mbit/s, `GET` | 551 | 407 | 274 | 150 |

Buffers of up to 64 KiB for each node, and those of TLS, are still not bounded in sum. The Go client has no such limit.

## Regression: silent nodes kept their memory

- **Found by** an independent model tester of the fix.
- **Symptom.** After a region was cut off in mid-reply, large values from a healthy region were refused for 5 s.
- **Cause.** Only a frame's end or a disconnect released its memory.
- **Fix.** While a discarded read waits, the frames of stalled links are discarded too. In the tester's script the first read now succeeds, with either memory size.
- **Tests.** `TestStalledNodeReleasesItsReplyMemory` failed without the fix. The slow node of `TestDiscardedReadIsNotResentWhileTheMemoryIsInUse` now keeps sending, since a silent one is this bug.
- **Further cost.** New reads can take the memory ahead of discarded ones. With 96 MiB, 32 nodes and a link of 1 Gbit/s, 20 and 30 readers of large values had 3% and 8% timeouts, and none without the limit.
