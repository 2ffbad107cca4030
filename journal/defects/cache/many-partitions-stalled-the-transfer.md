# A node with thousands of partitions barely warmed

**Found by** an independent model tester of the workers. With 4,096 partitions and 80 ms to the donor, a node had no entry after 30 s. With 16,384 it saturated a core.

**Causes.** Every request counted as a full chunk, so a node of 256 MiB had 8 in flight per donor, and each partition needs three. After each chunk, the recipient chose a donor for every transfer.
`assignWorker` counted all partitions for each one.

**Fix.** A donor's requests are bounded by their bytes. First chunks shrink with the number of transfers, from 32 KiB to 2 KiB. At most 256 transfers are active, and one returns to the end of a queue
when it ends a pass or no donor can continue it. So the hot passes still come first, a dead donor delays only its own partitions, and the work per chunk is bounded. The workers' counts are kept.

**Result.** On a machine with 20 runnable threads per core, 4,096 partitions warm in 6 to 10 s with under 1 s of CPU time, and 16,384 in 20 s with 1.8 s.

**Tests:** `TestNodeWithThousandsOfPartitionsWarms` and `TestDeadDonorOfThousandsOfPartitionsDelaysNoOthers`. Both failed before.

**Not built:** a heap of all transfers, with a waiting list per donor. Transfers without a donor would still be polled on each tick.
`openNext` still searches the partitions from the start for each snapshot, which reads one flag of each.
