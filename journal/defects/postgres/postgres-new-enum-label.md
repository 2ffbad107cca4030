# A new enum label discarded its families

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** Adding a currency discarded every price.
- **Cause.** A definition's hash covered all labels.
- **Fix.** A definition also knows the hashes that it had without its latest labels, so the stored format is unchanged. The catalogs cannot tell an added label from one that was added, used and renamed between two observations. Each decoded label must therefore exist under its name, and must be the only new one of its type until the table's open writers have ended.
- **Rejected.** Accepting any superset of the labels serves a renamed label under its old name, as the second test shows.
- **Test.** TestNewEnumLabelIsNoGap, TestNewLabelThatWasRenamedIsAGap, and the shop trial.
- **Cost.** The decoder collects the labels of each transaction. Several new labels of which one is written at once, or a restart just after a new label, are still a gap.
