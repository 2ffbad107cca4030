# `warm` exited with "404 page not found" during `create-log`

- **Found by** an independent model tester, in a recorded history.
- **Cause.** An origin that waits without a store served none of its routes. `warm` takes a 4xx reply as final, and `reload`, `standby` and `audit` take 404 to mean that the origin is not PostgreSQL.
- **Fix.** Such a process answers every other route with 503 and its reason.
- **Test.** `TestOriginWithoutAStoreGivesCommandsItsReason` failed without it.
- **Cost.** None.
