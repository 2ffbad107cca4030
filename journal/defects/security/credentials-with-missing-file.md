# A removed credential kept working while the credentials file was missing

- **Found by:** an independent model tester, on real processes. The manual described it as intended.
- **Symptom:** after `credentials remove`, a node whose file had been deleted accepted the removed token for all 80 s of the trial. One with a truncated file stopped after 60 s.
- **Cause:** a read error returned before the load counted as failed, so the minute of grace never began.
- **Fix:** every failed load counts, and a file that cannot be read has no text that could show a credential. The minute covers any sequence of invalid, missing and unreadable states.
- **Test:** `TestInvalidFileRevokesOnlyRemovedCredentials`. Three of its steps failed without the fix. Two earlier steps had pinned the fault, and now expect the revocation.
- **A regression, found by the next model tester:** a process without a free descriptor could not read its intact file, and closed all 233 connections after a minute. It now keeps the credentials
  while `stat` shows the same file, size and modification time (`TestExhaustedDescriptorsRevokeOnlyAfterAChange`, which failed without that).
- **Elsewhere:** every role and the status page load credentials through this one function. Certificates are not revoked by their files, and expire by themselves.
- **Cost:** a wrong owner of the file locks every client out of that process after a minute, which [an earlier fix](credentials-with-invalid-file.md) had avoided on purpose. The process cannot tell that case from a removal that it has missed.
