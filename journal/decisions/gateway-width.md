# Gateways at full width

## Problem

One region of 133 one-core nodes and 11 four-core gateways got 2M reads/s and 50,000 writes/s, with no fault (e20f79c, one run each). The nodes were 28% busy.

| Clients | Fresh within 250 ms |
| --- | ---: |
| 10,000 mixed | 47.6% |
| 10,000 RESP | 34.9% |
| 1,000 mixed | 83.8% |
| 10,000 mixed, at half the load | 98.2% |

TLS handshakes took 38% to 40% of a gateway's CPU time. It moved over 30,000 packets/s each way even at half the load, where its calls and
rounds explain about 20,000. On these machines a packet costs 19 µs in a tunnel.

## Causes

Each was a reaction to a queue that made the queue longer.

| Cause | Evidence | Change |
| --- | --- | --- |
| Any queue closed a quarter of the connections every 250 ms, if a peer's weight was a third higher. Weights differ that much by noise. | The profiles | It needs 1 s of queue and a peer at 90% weight, and closes at most 48 per second. |
| Every Go client of a busy or stalled gateway dialed another at once. | The code | Each waits a random 0.5 to 25 s, by severity. |
| A rising count of pending pages looked like a fixed pool of callers, for which batches do not wait. | 5,434 messages instead of about 2,000, on virtual time | A wide gateway recognizes no pool, and a wide client none over 128. |
| A Go client pinged whenever a reply was 20 ms later than usual, which every distant write is. | The code | 80 ms for a read, 250 for a write. |
| Each write was a message to the origin. | The code | Batches of 5 ms, from 8 pending writes. |
| A pipelined page that took over 20 ms left in parts. | The code | It is held for 125 ms. |

A gateway's rounds are also 1.5 times as long as a client's, and 3 times while it queues. Only the third row's gain was measured by itself.
With all of them, gateways with the same load each, over 20 nodes per region, were 100% fresh with a page p99 of 67 ms.

Socket counters on one machine show what remains: a call is one packet out and two in, because the client acknowledges the reply.

## Wrong guesses

- Pure acknowledgements on the links to nodes were suspected first. They are 1% of the packets there.
- The cap on the pool first reported no callers above 128. That made 128 a peak, and a client at 500,000 keys/s sent 2.6 times the messages.
  The peak's period of 10 ms was also shorter than a round to 135 nodes; it now spans three rounds.

## Rounds follow the receiver

Seven Go clients per region of 20 nodes each kept within their own budget, and together sent a node 2,300 batches/s, or twice that to a donor.
The machines were saturated with the node's process at 20% of a core. Only the node knows how many senders it has, so it asks each for 1.2 ms per sender.

At first the request applied only to rounds. Then 28 clients per region, each below its own budget and so never in rounds, sent a node 8,700 batches/s and were 90% fresh.
The request now lowers the budget too: on virtual time, 28 such senders went from 2,383 batches/s per node to 1,020. A fixed pool of callers still does not wait,
and a node asks for no spacing while its batch rate is low.

## A queue outside the process

On 400 nodes the steady load was about 99.7% fresh. Nine tenths of the misses came from 5 of 33 gateways whose hosts withheld 0.6 to 1.6 cores. Their queue was in the
machine's tunnel, which the shedder cannot see, so their weights stayed near 0.8. The median delay of pings to nodes now counts as a queue too, and brief queues add up.

In that fleet's cold restart, gateways overloaded after the donors had. Each hedge and resend skipped its round, so a slow region could raise a gateway's messages to one per link and tick.
They now have a budget of 1,000 a second. On virtual time that took 64 links from 4,116 messages/s to 3,150; its share on the machines was not measured.
