# Rows that were truncated during a rolling upgrade returned

- **Found by** an independent model tester of the upgrade's fixes.
- **Symptom.** With the origin upgraded before a `TRUNCATE` and the node after it, `STRICT` returned 33 to 47 of 400 removed rows.
- **Cause.** The earlier release's node saved them at an offset past the discard. A node learned a family's version floor only from the discard's record, which it did not replay.
- **First response.** The changelog required the cache nodes first, which nothing enforced.
- **Fix.** The origin sends every family's floor with its progress, and the log sends it with each head. A node applies it before any proof, so the source of an entry does not matter.
- **Rejected.** Distrusting an earlier release's change files would cost a healthy fleet entries, and miss rows that such a node had since donated or rewritten into a snapshot.
- **Tests.** `TestNodeThatIsUpgradedLastServesNoTruncatedRow` and `TestHeadHidesEntryThatWasSavedAfterItsDiscard`.
- **Cost.** A head has a name and a version for each family whose last gap is later than another's. After any gap, a node sweeps its store once more, and once at each start. Earlier releases are not sent the field.
