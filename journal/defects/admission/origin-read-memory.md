# Unanswered reads had no bound in bytes

- **Found by** an independent model tester of overload and memory.
- **Symptom.** One command of 3,000 cold values of 1 MB took over 3 GB in the origin.
- **Cause.** Reads were bounded by count, and all rows of a turn were loaded before any reply.
- **Fix.** Each value reserves its bytes when it is found, within 64 MiB for values above 4 KiB and 64 MiB for the others. A read without a reservation is refused. With PostgreSQL 18 the origin then peaked at 712 to 805 MiB in three runs.
- **Tests.** `TestUnansweredReadsAreBoundedInBytes`, `TestFillKeepsNoValueWithoutAReservation`.
- **Cost and limits.** A refused read has still used its permit, because the size is known only after the read.
