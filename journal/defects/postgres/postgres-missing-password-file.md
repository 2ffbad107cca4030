# A missing password file stopped cached reads

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** While `password_file` was absent for 4 s, cached reads were refused and about 500 writes were `UNKNOWN`.
- **Cause.** Each proof needs a new connection. A rejected login falls back to a cancel request, but the error of reading the file ended the check first.
- **Fix.** That error now arises at the dial, after the host's name is resolved, and counts as a rejected login.
- **Test.** `TestMissingPasswordFileKeepsTheSessionUntilTheEndpointMoves`.
- **Cost.** Meanwhile, as with a changed password, the other hosts of `url` are checked only on their open connections.
