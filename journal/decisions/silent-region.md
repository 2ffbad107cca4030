# Silent regions, slow nodes and warming nodes

## A silent region

On 60 machines the slowest page took 204 to 210 ms, while a test on virtual time took 121. That test had no busy node and no real socket.

1. One node that reported a queue disabled the detector for its whole region. Among 133 nodes there nearly always is one.
2. A link whose next write was due, however recently, counted as lagging, and its 50 ms of silence began again. A round's writes take milliseconds, so a tick often saw that.

The second was found by reading the code and has a unit test; its share of the 204 ms was not measured.
A region now counts as silent when three pings to nodes without a queue are 30 ms late, and the first three batches of each round carry a ping.

| Slowest page on virtual time, 60 ms to the next region, in ms | 64 nodes | 133 nodes, one busy; three fault times |
| --- | ---: | --- |
| Before | 121 | Over 250 |
| The new detector, without pings in each round | 93 | 118, 118, 105 |
| With them | 98 | 104, 104, 105 |

Remote regions are ranked by their least round trip. Each link's own value included its node's queue, and 5 ms of that made regions at 30 and 60 ms count as equal.

**Cold TCP windows were not changed.** By calculation, a gateway with 120,000 keys/s over 133 links gets about 10 kB per link in the first round trip after
a failover, within Linux's initial 14 kB. Over 20 links it gets 30 to 70 kB, which costs one or two more round trips. A window grows only by being filled,
so pings cannot keep it open, and padding would need the failover's own bandwidth. `initcwnd` on the nodes' routes raises it. The test machines' MTU of 60,000 hides the effect.

## A few slow nodes

At full width a tenth of the nodes lost 25% to 65% of their core to their hosts, and their reads took 400 to 800 ms. A reported queue stopped hedges, so that an overload
cannot spread. That is right for a region and wrong for one node, so up to a sixth of a region's nodes are now read around.

The first version also moved writes, and a refusal in the other region was final. With all nodes near saturation it moved 5% to 10% of the
reads and turned slow answers into refusals. Writes now stay, and a refused read tries the third region or returns.

## Reading from a warming node

The hottest 1% of the bytes answer 75% of the reads, but no router can tell which 20 million keys those are.

| Option | Objection |
| --- | --- |
| Send the node ordinary reads | A miss becomes a peer lookup, at 7.8 times the cost of a direct read. |
| Predict from the router's own counts, or get a filter from the node | A gateway sees most of those keys less than once a minute; a filter takes megabytes and changes constantly. |
| Ask for resident entries only, and take a miss to another region (kept) | A miss costs one more round, and the node pays for the messages. |

The first version paused these reads for 1 s after one was 35 ms late. On 60 machines, warming nodes had 20 to 40 ms of delay, so through gateways they
were nearly always paused: 38% to 44% local, of which 35% were the gateway's copies. The pause now ends with the node's next byte.

That run also had 553 of 19.5 million reads at 250 to 290 ms, which fits 45 ms for the warming node, 150 until the hedge and 60 to the third region.
A read in another region is now hedged 70 ms after that region's round trip.

Three runs with both changes were 75% local after 8.1 s, and had 24, 238 and 325 late reads. Most were in the first second after the restart and under 295 ms,
when the donors are slow and the node holds nothing. Resident reads therefore start 2 s after a connection opens.

With 28 clients per region, resident reads took 700 batches/s of each warming node's core, and the region was only 75% local after 58 s. A node with 9 senders per core
is therefore avoided until it is wholly warm. That gives up the early local reads in a wide fleet, for a faster transfer.
