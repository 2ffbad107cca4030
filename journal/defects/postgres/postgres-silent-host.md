# A silent host delayed every request

**Found by** an independent model tester of the PostgreSQL origin.

**Symptom.** While a former primary's machine was off, most `STRICT` misses failed, and with two silent addresses most writes.

**Cause.** Each check tried the addresses in order, and waited 500 ms for each silent one.

**Fix.** A session connects to its own address directly. The others are checked concurrently, and requests stop waiting for one that was slow until it replies in time again.

**Tests.** `TestSilentHostsDoNotStopRequests`, `TestRequestsWaitOnlyForAResponsiveEndpoint`.

**Cost.** The requests in progress when a host falls silent wait up to 500 ms, once.

A [later fix](postgres-slow-host.md) tells a slow host from a silent one.
