# A date key after 9999, or BC, was an error unless it was cached

**Found by** an independent model tester of the clients.

**Symptom.** A miss or write of `rate:10000-01-01` was `ERR`, although a read returned its value after a SQL update.

**Cause.** Requests were validated with Go's time layouts, which have four-digit years. Decoded rows were not.

**Fix.** Such a key is validated with the equivalent year of the 400-year cycle, and against its type's documented range. Integer, UUID and text keys have no such gap.

**Test.** `TestTimeKeysCoverTheRangeOfTheirType` failed without the fix.

**Cost.** None. The last 38 days of 4714 BC, which PostgreSQL accepts outside its documented range, remain `ERR`.
