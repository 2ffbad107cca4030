# HTTP/1.0 stored chunk framing

- **Found by** an independent model tester of the protocols.
- **Symptom.** The framing became the value.
- **Cause.** net/http ignores Transfer-Encoding in HTTP/1.0.
- **Fix.** The request is rejected.
- **Tests.** `TestHTTP10TransferEncodingIsRejected`.
- **Cost.** None measured.
