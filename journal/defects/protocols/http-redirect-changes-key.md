# A redirect changed the key

**Found by** an independent model tester of the protocols. With a trailing slash in the base URL, `PUT` returned 200 for another key.

**Cause.** `http.ServeMux` redirects an unclean path, and escapes it a second time.

**Fix.** An unclean path, or a key route behind a prefix, is a 400. A 404 would read as an absent key.

**Test.** `TestWrongBasePathIsNeitherRedirectedNorAnAbsentKey`, which failed without the fix.

**Cost.** Cache nodes and gateways no longer redirect paths such as `//metrics` either.
