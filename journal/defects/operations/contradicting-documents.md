# The documents contradicted each other

- **Found by** an independent model reader who listed every promise.
- **Staleness.** The documents counted the 2 s from an acknowledgement or a read. The system counts from the log's commit, which the simulation checks against a reference log on every seed, so the promise now says that.
- **Monotonic reads.** The README omitted applied invalidations, which the simulation checks too.
- **Durability.** With PostgreSQL the authoritative copy is the database's commit, and the origin's own disk holds none.
- **Slips, corrected from the code.** A RESP reply waits up to 125 ms, not 20. `status` needs `monitor`, and `reload` `admin`. A loopback node needs credentials by default. A node answers only its shard's keys.
  A never-written key has a version above 0 after a gap. `Result.Node` can name a gateway. A corrupt log disk needs no emptying. A write waits for a restarting origin only until its timeout. Certificates depend on the wall clock.
- **Fixed in the code.** The budget covers scans and exports, and `replace-log` needs no leader; see their own files.
- **Unchanged.** Marked-stale replies appear only in families that opt in. The overload targets that are missed are in docs/reference/performance.md and the README's known issues.
- **Tests and cost.** None: no code changed.
