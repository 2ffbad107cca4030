# Step 1 of a CA rotation cut off machines with their own keys

- **Found by:** independent model testers of the operator's tools and of the protocols.
- **Symptom:** after `certs add-ca`, a directory from `certs issue` had certificates that no client or peer trusted yet.
- **Cause:** `add-ca` overwrote the signing key, and `issue` always signed with the newest.
- **Fix:** `add-ca` keeps the key in use until `certs renew`. `issue` signs with the CA of the roles' shared certificates, so it cannot overtake the guarded step.
- **Test:** `TestIssuedDirectoryFollowsStepsOfRotation`. Its first check failed without the fix.
- **Failed attempts:** none.
- **Cost:** one more key file between steps 1 and 2. If an earlier release ran step 1, that key is gone, and `issue` refuses until step 2.
