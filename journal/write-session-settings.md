# Triggers ran in UTC

- **Found by** an independent model tester of a shop's database.
- **Symptom.** A timestamp was stored 9 hours early.
- **Cause.** The writer used the settings for printing values.
- **Fix.** Writes use an ordinary session's settings.
- **Tests.** `TestWriteRunsWithTheSettingsOfAnOrdinarySession`.
- **Cost.** None measured.
