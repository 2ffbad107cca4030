# A silent handshake outlasted a younger one

- **Found by** model reviewers, as a [dropped check](../tests/restored-fault-checks.md). The release's test failed in 1 of about 160 concurrent runs.
- **Symptom.** At the limit on handshakes, the younger of two silent peers was closed, and the older kept its slot.
- **Cause.** A handshake's count starts at its wait in the kernel's queue, and grows only while another waits, so the younger can reach 2 s first.
- **Fix.** Closing a handshake also closes each earlier one whose peer has sent nothing.
- **Test.** `TestSilentHandshakeDoesNotOutlastALaterOne` fails without the fix. The release's `TestSilentConnectionsDoNotKeepAClientOut` passed 160 runs.
- **Cost.** A second pass over the handshakes every 5 ms, only at the limit.
