# Clients without a gateway dialed every node at once

- **Found by** the model that measured [a gateway's packets](../../decisions/gateway-packets.md), whose 900 Go clients started while both gateways restarted.
- **Symptom.** The 133 nodes logged handshakes that timed out, and the gateways reached no owner of many keys for up to 20 s.
- **Cause.** Each client started all its handshakes together, so each node had 900. One that waits over 2 s is abandoned after its work may have been done, and is repeated. The gateways' own waited in the same queues.
- **Fix.** A router that uses gateways has at most 8 first dials in progress per shard and region, in random order. The end of one starts the next, so the rate follows the nodes' speed, and those 900 clients give a node 54 at a time.
  The dials that have not started when a gateway returns never do. Redials keep their own backoff, so silent nodes hold a slot only once.
- **A fault of the first fix,** found by an independent model tester: the slots were per region, so a silent shard held them all, and a healthy one was refused for 2 to 4 s. `TestSilentShardDoesNotDelayTheDialsToAnother` failed before.
- **Test.** `TestClientWithoutAGatewayDialsAFewNodesAtATime`. The run with 900 clients was not repeated.
- **Cost.** A client reaches all of 133 nodes after 17 handshakes in a row. With that many in a distant region, `New` waits its whole second for them. Each 8 silent nodes delay the remaining dials of their shard and region by 2 s, in which those keys go to other nodes. Regions of up to 8 nodes see no change.
