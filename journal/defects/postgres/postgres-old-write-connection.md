# The write connection kept old plans and settings

**Found by** an independent model tester of the earlier fixes.

**Symptom.** After a type change of a column that a PL/pgSQL trigger read, every `SET` was `ERR` until the origin restarted. `ALTER DATABASE ... SET` never reached writes either.

**Cause.** A backend keeps PL/pgSQL's plans and its initial settings until it exits, and the writer never replaced a healthy connection.

**Fix.** It opens a new one every 5 s, and switches between two groups of writes. It keeps the old one while logins fail.

**Rejected, not built.** Replacing it after DDL on a mapped table: a trigger can use any table.

**Tests.** `TestWritesResumeAfterATypeChangeThatATriggersPlanPredates` and `TestWritesAdoptAChangedSettingOfTheDatabase` failed before.

**Cost.** One more connection for a moment, and statements are prepared again. Such writes are still `ERR` for up to 5 s, as in any older session.
