# An HTTP redirect changed the key

- **Found by** an independent model tester of the protocols.
- **Symptom.** With a trailing slash in the base URL, requests reached another key.
- **Cause.** The mux redirected an unclean path to a doubly escaped one.
- **Fix.** Such a path is an error.
- **Tests.** `TestWrongBasePathIsNeitherRedirectedNorAnAbsentKey`.
- **Cost.** Clients must correct their base URL.
