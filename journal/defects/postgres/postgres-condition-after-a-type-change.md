# A valid conditional write was an error after a change of type

**Found by** an independent model tester, by listing the prepared statements whose results have a table's types.

**Symptom.** After `ALTER TABLE ... ALTER ... TYPE` of a mapped column, and the family's recovery, each conditional write got `ERR` with `cached plan must not change result type`. That lasted until the write connection was replaced, within 5 s. Nothing was written.

**Cause.** The writer finds its prepared statements by their text and parameter types, which the migration left alone. Only the condition's probe returns columns of the table.

**Fix.** The probe's text has a hash of the family's definition.

**Test.** `TestConditionalWriteFollowsAChangeOfItsColumnsType` failed without the fix.
