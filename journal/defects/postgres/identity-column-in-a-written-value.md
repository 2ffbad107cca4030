# A value with an identity column could not be written back

**Found by** an independent model tester of the clients.

**Symptom.** With a `GENERATED ALWAYS AS IDENTITY` column outside the key, a `SET` of the value just read was `ERR`. No data was lost.

**Cause.** The `UPDATE` assigned every named column, and PostgreSQL rejects any assignment to that one.

**Fix.** The `UPDATE` compares it instead, and rolls back if it differs. Such a value never inserts. A value with no other column remains `ERR`, like one with only the key.

**Test.** `TestValueMayRepeatTheIdentityOfItsRow` failed without the fix.

**Cost.** None measured.
