# A removed credential kept working while the credentials file was invalid

- **Found by:** an independent model tester.
- **Symptom:** a removed token was accepted after the node got a truncated file, no file, or the right file with a BOM.
- **Cause:** an invalid file was ignored as a whole, for ever, and the reader rejected a BOM.
- **Fix:** a BOM is ignored. Once the file has been invalid for a minute, which outlasts a copy, a credential works only while its digest is in the file's text. An invalid file grants nothing new.
- **Test:** `TestInvalidFileRevokesOnlyRemovedCredentials`, which failed without the fix.
- **Failed attempts:** rejecting every credential after that minute. One stray comma, or a wrong file owner, then locked every client out of the fleet.
- **Cost:** a file that stays truncated locks out the users after the cut. A removed credential works during that minute. The reload errors have an alert.
  A missing or unreadable file was [exempt at first](credentials-with-missing-file.md).
