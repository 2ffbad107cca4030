# One reader of an oversized list got other keys' misses refused

- **Found by** a model tester, on real processes.
- **Symptom.** One client read a list of 1,001 rows, with `max_rows = 1000`, in a loop. At a budget of 10,000, 2,628 of 5,400 misses of another family were refused.
- **Cause.** No node caches an error, so each read took 1,001 permits, and admission starts no read while it still charges those.
- **Fix.** The origin remembers the error with the list's version, and checks that after a marker, as for a value. Rows outside the filter or without a key can disappear without a record, and the budget can rise, so such an error lasts for 1 s.
  A cached error on the nodes would also spare the round trip, but needs a new kind of entry in every protocol and snapshot.
- **A wrong first version** reported no rows for a remembered error. Admission then kept its estimate of 1,000 for each read: nothing was refused, but the other client completed 4,200 misses. With one row it completes 8,500, against 8,300 beside a list that fits.
  Two readers without a pause still got 35 of 7,200 refused in one run, probably while the estimate fell.
- **Tests.** `TestOversizedListIsReadOnceForEachVersion`, `TestErrorOfAListWithTooManyRowsOutsideItsFilterExpires`.
- **Cost.** Up to 4,096 errors in the origin's memory. An error that expires can outlast its cause by 1 s, and its list still costs its rows each second.
