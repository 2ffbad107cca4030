# A slot belongs to one fleet

**Problem.** A second fleet from a copy of the config emptied the first: one gap, and 200 of 200 entries lost. Each origin terminates the backends with its own `application_name`,
and a new one then streams the slot from the end of the WAL, which the first finds advanced.

| Where to record the owner | Verdict |
| --- | --- |
| Nowhere: refuse an active slot, or hold an advisory lock | It misses a stopped owner, and cannot tell another fleet from the origin's own killed predecessor. |
| The slot's name | It changes the slot of every running fleet, and a copied config leaks a slot instead of failing. |
| The publication's comment | Only its owner may write it, and the confirmation of a restore uses it. |
| A table | It needs a schema and a grant, so an upgrade would need the set-up first. |
| A large object | Chosen, and the only one built. Any role may create one, standbys have it, and it outlasts the slot. |

- **The fleet's ID** is that of its log at the first claim, and is then stored with the origin. The log's current ID would not do: a database restored from before `create-log` would refuse its own fleet.
  With a lost directory, `create-log --adopt-slot` takes the ID from the record.
- **The object's OID** is a hash of the slot and the role. A scan of the role's objects, as `create-log` does, would run at each session.
- **Without a record,** a fleet that has run before claims the slot, and a new one claims only a slot that does not exist. That protects a fleet of 774188c, and one whose record `vacuumlo` has removed.
- **`--drop-slot` marks the record as released.** Deleting it was the first idea, but Patroni recreates a permanent slot, and a new fleet could then never start.
- **Two first rules were wrong.** "Has run before" let a fleet with its own role, and so its own record, move to another fleet's slot; the origin now saves the slot's name with its ID.
  And a backup from 774188c, taken before a `create-log`, gave another ID than the upgraded fleet had recorded; `create-log` now takes the record's ID for it.
- **Inferring the owner in `create-log` failed.** On real processes, a refused second fleet got the slot through that command: its new log counted as a history, and its directory from 774188c took the record's ID.
  Saving each refusal in the directory left the directories that were never refused, and locked a fleet's own backup out. An empty or old directory of the owner is the same bytes as a second fleet's, so no rule can decide.
- **Adoption is explicit.** `create-log` applies the origin's own check before it writes anything, and `--adopt-slot` overrides it, except while the slot is streamed. The saved refusal and both inferences are deleted.
  Requiring `--drop-slot` instead needed no flag, but the fleet would get a new ID, and each earlier backup of the database would then refuse it.

**Measured,** on real processes: 0 refused and 0 stale of 150 reads, no gap, and 0 of 200 entries lost. A second fleet also exited beside an owner that ran 774188c.

**Cost.** One query for each session, and up to two writes at the first. A developer who deletes a local fleet's directory must release the slot before the next `up`.

**Limits.** A copy of the data directories is the same fleet. So is one that has adopted the slot. A second fleet of 774188c ignores the record, and while a stopped owner has none, two directories of that release look alike.

## A record for all roles

The private object of one role [failed in three ways](../defects/postgres/postgres-slot-record-privileges.md), so its place was reconsidered.

| Option | Verdict |
| --- | --- |
| A table. Not built. | Another subscriber's `FOR ALL TABLES` publication would include it, and that subscriber would stop at its first change. |
| A setting of the role, by `ALTER ROLE ... SET`. Not built. | Only a superuser may store a custom one, and a plain dump omits it. |
| One object that every role may write. Not built. | Any role could change the owner and the budget. |
| Objects that every role may read, with generations | Chosen. |

The record is the highest generation among 256 OIDs, which are hashes of the slot's name. A role rewrites its own object, or takes the first unused OID. An object that it cannot read is like a missing one.
Any role can create an object at those OIDs, so one counts only if its owner could take the slot anyway: a role that replicates, a superuser, or the database's owner.
The grant is DDL, which an event trigger can reject. The origin then stores the record without it, and warns.
