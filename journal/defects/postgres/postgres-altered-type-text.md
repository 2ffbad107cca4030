# An altered type kept its old text

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** On 16.4, a renamed label or a dropped attribute was served as fresh, also in keys, arrays, ranges and domains.
- **Cause.** Decoding an older transaction of any table reloads the old catalog rows into the WAL sender for good.
- **Fix.** The recovery waits for every writer of the database, and replaces the stream.
- **Test.** TestAlteredTypeNeedsANewStream.
- **Cost.** A longer recovery after any change of the mapped columns of a family with such a type.
