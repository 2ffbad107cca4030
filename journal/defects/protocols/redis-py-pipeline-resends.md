# A redis-py cluster pipeline resent writes

**Found by** an independent model tester of the protocols. With the documented settings, a pipelined write was applied twice after a node's pause, and a later acknowledged write was lost.

**Cause.** A cluster pipeline of redis-py 7.4 sends each command again after a connection error or a timeout, whatever `retry` is. The tests lost only the replies of single commands.

**Fix.** The recipe's `NoResendCluster` replaces the function that resends with one that fails the command, and refreshes the slot map after each failed pipeline. No public setting does this. Changing `ClusterPipeline.ERRORS_ALLOW_RETRY` would affect the process's other clients, and never refresh the map.

**Test.** `TestDocumentedSettingsNeverResendAPipeline` loses the reply to an applied write, by a disconnect and by a hang, in all five libraries, both modes and both protocols. Only redis-py's cluster mode failed before the fix.

**Cost.** Users must copy the class. Pipelined reads, and commands answered `MOVED`, also fail instead of being resent.
