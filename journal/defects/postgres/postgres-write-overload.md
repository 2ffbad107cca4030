# Under overload, writes started as they expired

- **Found by** an independent model tester, whose recorded history had more `UNKNOWN` writes than acknowledged ones.
- **Symptom.** Offered more `DEL`s or conditional writes than PostgreSQL could apply, the fleet acknowledged almost none in most seconds. So it did with `SET`s of which 1 in 200 was invalid.
- **Cause.** The origin's queue was in arrival order, and dropped a write only after 1 s, which is the request timeout. So each started with no time left. A batch has its oldest write's deadline, and was
  rolled back and halved down to single writes. A group's replies also waited for 256 single writes, however long those took.
- **Fix.** Once the waits have exceeded 500 ms for 500 ms, the origin refuses each write that has waited that long. A group starts no write after a quarter of the time until its first one's deadline.
- **Rejected.** A fixed limit of 500 ms would refuse a burst that fits in its timeout. A limit on arrivals would leave the wait proportional to the overload.
- **Tests.** TestOverloadedWriterAnswersEachWriteInTime, TestSlowGroupPostponesWritesBeforeItsFirstDeadline.
- **Figures.** An open loop of 8 s through a gateway, with a synchronous standby, on four cores of which the host withheld 43 to 59%. The order was new, old, new; the two changes were not timed separately.
  The counts show the kind of outcome, and are no rates. The remaining unknown writes were not traced.

| Load | Answered, old | Answered, new | Unknown, old | Unknown, new |
| --- | --- | --- | --- | --- |
| 2,000 `DEL`/s | 407 | 1,475 and 2,076 | 4,549 | 1,045 and 1,783 |
| 4,000 `SET`/s, 1 in 200 invalid | 5,129 | 9,430 and 13,188 | 11,244 | 2,723 and 2,200 |
