# A backlog of reads made the Go client refuse writes

- **Found by:** `all-wipe-warm`, once it counted writes from readiness again.
- **Symptom:** at 15% of the full load on three cores, 94.9% of those writes were acknowledged, against 99.9%. The client refused the others itself.
- **Cause:** the retries of the outage's reads left the process short of CPU, and filled its one limit on the keys of concurrent calls.
- **Fix:** writes have a limit of their own. The same run then acknowledged 100%. The full size was not run again.
- **Test:** `TestBacklogOfReadsRefusesNoWrite`.
- **Failed attempt:** a retry-after that grows with the outage. It only postponed the retries, and its one run, on busier cores, acknowledged 76%.
- **Elsewhere:** `MaxPendingKeys` and an overloaded node still refuse reads and writes alike. Neither refused a write in these runs.
- **Cost:** a process that is short of CPU can hold as many writes as read keys.
