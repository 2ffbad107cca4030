# A removed credential kept working while the credentials file was invalid

- **Found by:** an independent model tester.
- **Symptom:** a removed token was accepted after the node got a truncated file, no file, or the right file with a BOM.
- **Cause:** the previous list had no expiry, and the reader rejected a BOM.
- **Fix:** a BOM is ignored. After a minute of failed loads, every credential is rejected until the file is valid.
- **Test:** `TestCredentialsExpireWhileFileIsInvalid`, which failed without the fix.
- **Failed attempts:** none.
- **Cost:** a file that stays invalid locks out all authenticated clients of the process, operators and monitoring included. A removed credential still works during that minute.
