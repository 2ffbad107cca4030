# Libraries resend writes by default

**Found by** the project's compatibility tests. With their default settings, go-redis, redis-py and ioredis apply a write twice when its reply is lost. The second copy can overwrite another client's acknowledged write.

**Cause.** The library reconnects and sends the same bytes again. RESP has no request ID.

**No server can fix it, so the guarantees assume that a client sends each write once.** Take two runs. In both, `SET k 1` is applied, its reply is lost, another client writes `SET k 2`, and `SET k 1` arrives on a new connection. In the first the library resent it. In the second, which has the documented settings, the application saw the error and then chose to write 1. The servers receive the same bytes in both, because no retry setting reaches them. The first run needs the write to be dropped, and the second needs it applied.

**Rejected.** Acknowledging a repeated value without applying it loses the second run's write. Refusing it refuses legitimate writes, and the libraries' retries are not bounded in time. Refusing these libraries by `CLIENT SETINFO` also refuses those with the right settings. Write IDs existed and were removed, because no stock library sends one.

**Test.** `TestDefaultSettingsResendAWrite` pins the assumption. `TestDocumentedSettingsNeverResendAWrite` shows the remedy.
