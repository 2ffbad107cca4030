# A native read returned another key's value

**Found by** an independent model reviewer of the code, on a node at its descriptor limit.

**Cause.** The server asked twice whether its output was blocked. A blocking socket's writer could finish in between, and new input then overwrote keys that awaited their lookup.

**Fix.** `handleBuffered` reports whether it drained the input, and only then is the socket read. By reading, the RESP server has no such race: it caches the blocked state, and keeps no key into its input across reads.

**Test.** `TestInputIsNotOverwrittenWhenOutputDrainsDuringATurn` returned another key's value without the fix. Its first version showed only a memory refusal, because its mock reported unsent bytes in too few calls.

**Cost.** The tests of both servers run twice, once on each kind of socket.
