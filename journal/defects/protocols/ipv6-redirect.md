# MOVED had brackets around an IPv6 host

**Found by** an independent model tester of field reports. `valkey-cli -c` could not follow the redirect.

**Cause.** The reply contained the address as Go dials it.

**Fix.** It has the host and the port without brackets.

**Test.** `TestRedirectHasNoBracketsAroundAnIPv6Host`, which fails on the released code.

**Cost.** None known. Only valkey-cli was run against the new form.
