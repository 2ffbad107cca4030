# A write that was cut off kept its rows locked

- **Found by** a model tester, on real processes. 5d96ac2b has it too, for one row.
- **Symptom.** After the link to PostgreSQL stopped during pipelined `SET`s, the application's `UPDATE` still waited after 20 s. The writer's backend was `active` in `ClientRead`, with 100 rows locked.
- **Cause.** `statement_timeout` ends with a statement, and `idle_in_transaction_session_timeout` starts only after a Sync. A backend between them had no timer but the system's TCP keepalive, of two hours.
- **Fix.** Write connections set `tcp_keepalives_*`, `tcp_user_timeout` and, from PostgreSQL 17, `transaction_timeout`. Each takes the 12 s after which the origin itself abandons a group, so none ends a slow write earlier than before. The server stops `transaction_timeout` before a commit waits for a standby.
- **Still open** on PostgreSQL 15 and 16, while the server's TCP peer answers: behind a stalled proxy, or with an origin that is paused within a request larger than its socket's buffer. These were rejected unbuilt:

  | Option | Why not |
  | --- | --- |
  | A Sync after each statement | It leaves the bytes between Bind and Sync uncovered. After an error, the server would log another for each further statement of the batch. |
  | One simple query for each request, which the server reads whole before it runs any of it | It would close the gap. But values would be literals, which `pg_stat_activity` shows and each error logs, up to 1 MiB for each divided batch. |
  | A second backend that ends a stalled one | It would have to run a statement for as long as the origin writes. |

- **Tests.** `TestServerReleasesTheRowsOfAnIncompleteRequest`, an expected failure before PostgreSQL 17; `TestServerProbesTheHostOfAWriteConnection`; `TestTimeoutOfATransactionEndsNoWaitForAStandby`.
- **Cost.** A keepalive probe every 3 s on an idle write connection, which a partition of 12 s closes.
