# In epoch 0, a copy could resume shares that had moved

- **Found by** a model tester, by reading. It was not shown on real processes.
- **Symptom.** A copy from just after a SIGTERM starts, although a later run has granted a paused server's shares to another. Within the 5 s of that server's suspension, both use them in one second.
- **Cause.** Without an epoch the log names no previous run, so the copy trusts the one in its settings.
- **Fix.** In epoch 0, a run that follows another adds a record when it first grants a share anew. The log then refuses the copy.
- **Test.** `TestCopyInEpoch0IsRefusedOnceItsSharesHaveMoved`.
- **Rejected.** A record at every start in epoch 0: a copy that is started by mistake would publish beside the real origin. No resumption in epoch 0: each upgrade from 774188c would refuse misses for a second.
- **Cost.** One no-op record after a crash in epoch 0.
- **Not covered.** The grant does not wait for the record, so a log that is down until that run ends leaves the case. Two origins that run at once in epoch 0 are unfenced, as in 774188c.
