# The RPC buffer pool grew without bound

- **Found by** an independent model tester of overload.
- **Symptom.** The origin reached 3.4 GB with one miss at a time.
- **Cause.** Output that grew by append entered the pool without having left it.
- **Fix.** The pool holds at most 8 MiB. The same load peaked at 96 MiB.
- **Tests.** `TestPoolRetainsBoundedBytes`.
- **Cost.** Up to 8 MiB stay allocated while idle.
