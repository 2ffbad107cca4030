# MOVED put an IPv6 host in brackets

- **Found by** an independent model tester of field cases.
- **Symptom.** `valkey-cli -c` could not follow it.
- **Cause.** The address had Go's format.
- **Fix.** The host has no brackets.
- **Tests.** `TestRedirectHasNoBracketsAroundAnIPv6Host`.
- **Cost.** None measured.
