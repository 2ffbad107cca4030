# A batch key's status was outside the schema

**Found by** an independent model tester of the protocols. A key that the origin rejects had status 400.

**Cause.** The OpenAPI file and the manual omitted that status.

**Fix.** Both list it.

**Test.** `TestOpenAPIDescribesEveryResponse` has such a key, and failed without the fix.

**Cost.** None.
