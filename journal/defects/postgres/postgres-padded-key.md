# A large row with a padded key caused a gap

- **Found by** the work on [large rows](../../decisions/large-rows.md), which left it as a known limit.
- **Symptom.** One write of about 8 MiB discarded the family, if its key column was a `char(n)` of over 2 KiB.
- **Cause.** `messageLimiter` skips each column of over 2 KiB once a message has 8 MiB. Such a column is no key, unless it is mostly padding, and the decoder could not tell.
- **Fix.** The limiter keeps the first 2 KiB of a column whose rest is spaces. They are the key of a padded type. For any other use the column still counts as skipped.
- **Failed attempt.** The first version built the row's value too. A JSON value shares the key's text, so it lost most of its padding. The new test found that before the commit, and such a change is now a plain invalidation.
- **Test.** `TestLargeRowWithAPaddedKeyCausesNoGap`, which now also renames and deletes the row under both replica identities.
- **Cost.** None for messages below 8 MiB.
