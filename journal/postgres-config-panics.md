# Two config files ended the origin

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** A reload without `[origin.postgres]`, and a gap of a family with a 520-byte name.
- **Cause.** A nil pointer, and a discard beyond the frame limit.
- **Fix.** Both are refused with their cause.
- **Test.** TestFamilyNameBeyondTheLimitIsReported; the reload has no Go test.
- **Cost.** A family name has at most 448 bytes.
