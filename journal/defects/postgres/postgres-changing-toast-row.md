# An often updated row with a TOAST column was unreadable

**Found by** an independent model tester of the documented limits.

**Symptom.** With an `UPDATE` every 2 ms that left a TOAST column of a JSON value unchanged, 87 of 87 reads of the key were refused, at three queries each.

**Cause.** Such a change is a plain invalidation, so a read needs a query and then a marker, which takes at least 10 ms. The origin knew the version of the queried value only if the key had not changed in that time.

**Fix.** The lookup also returns its snapshot. While a read is in progress, the applier lists the transaction and index of each record of its key. The reply has the version of the last record that the snapshot shows.

The read is still refused, and repeated by admission, if its state may have no record: the query found no row of any key, a later change overtook a large transaction, or the records became visible out of order. None of those lasts.

**Rejected, not built.** Merging the queried TOAST value into the decoded row needs partial rows in the store and a version for each column. `xmin` can be a subtransaction's ID, which pgoutput sends only for streamed transactions.

**Tests.** `TestRowWithAToastColumnIsReadableWhileItChanges` checks each value against its version, and failed before. `TestSnapshotSelectsTheVersionOfAWatchedKey` has the exceptions.
`TestUndecodedValueIsNotServedAtALaterVersion` accepted no earlier value; it now accepts it at exactly its own version. On real processes, 0 of 128 reads were refused at 2 ms, and 0 of 126 at 0.1 ms.

**Cost.** One more column in each lookup, and a map lookup for each change while any read is in progress.
