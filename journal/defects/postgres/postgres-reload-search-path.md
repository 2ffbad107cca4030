# Reload checked one table and served another

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** A new schema on the search path was ignored.
- **Cause.** A session read the path once.
- **Fix.** Reload replaces the session if a new connection has another path.
- **Test.** TestReloadUsesTheCurrentSearchPath.
- **Cost.** Such a reload reconnects.
