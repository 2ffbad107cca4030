# HTTP/1.0 stored chunk framing

**Found by** an independent model tester of the protocols. A `PUT` with both framing headers stored its chunk sizes in the value.

**Cause.** net/http removes `Transfer-Encoding` from an HTTP/1.0 request before the handler sees it.

**Fix.** The connection passes header lines to net/http singly and notes that header. The request gets 411. Rejecting all HTTP/1.0 bodies would break valid clients, and scanning all input would reject values that contain the header's text.

**Test.** `TestHTTP10TransferEncodingIsRejected`, which failed without the fix.

**Cost.** 512 bytes per HTTP connection, and one more copy of each header.
