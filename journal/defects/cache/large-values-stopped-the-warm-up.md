# Values of 1 MB on a slow link stopped a warm-up

**Found by** an independent model tester of the limits. Behind 20 Mbit/s, a node had 81 of 256 partitions after 64 s. The link carried 149 MB, of which it accepted 2 MB, and 30 keys that other regions held were read from the origin.

**Causes.** A link counted only whole messages as input, so a frame that took 500 ms made its peer silent. The recipient abandoned its requests, dropped their chunks, and asked again.
The window reserved the 32 KiB of a request, although a chunk has at least one entry.

**Fix.** The reader of every `rpc.Link` reports the progress of an incomplete frame, at most each 20 ms. A request reserves at least the moving mean of the chunks that exceeded their requests in that pass, which starts at a full chunk.

**Result.** Warm after 23 s, with 42 MB on the link and no origin read. Of 1,500 reads of small keys, 3 timed out and 12 were late, because they share the link with the chunks.

**Tests:** `TestIncompleteFrameCountsAsInput` and `TestLargeValuesOfManyPartitionsStayWithinTheWindow`.

**Cost.** A pass starts with fewer requests in flight, until about 16 chunks have shown that they fit.
