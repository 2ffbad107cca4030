# `create-log` brought back the mappings from before a reload

- **Found by:** an independent model tester, on real processes with two origin replicas. No release had replicas.
- **Symptom:** a replica with a file from before a reload was active when the log was lost. After `create-log`, `STRICT` returned the former column as fresh, and `SET` wrote to it.
- **Cause:** the command deleted the replicated settings, so that no backup's would return. The source replica's file then applied, whatever its age.
- **Fix:** the settings stay, and the usual rule selects: a file that was edited since applies, which covers an ordinary backup. If an unedited file differs from them, either may be outdated, so the command refuses and prints both.
- **Rejected:** keeping them without the refusal. A backup of a replica that had missed a reload would bring back that reload after it was reverted.
- **Test:** `TestCreateLogSelectsNoMappingsOfUnknownAge`, with two mutants.
- **Cost:** in that case the recovery waits until the operator has corrected the file. A held origin's state has the new field `config_conflict`.
