# Why recovery from an overload was late

## The problem

After [the first overload design](overload-control.md), no run stayed collapsed, but single seconds kept falling below 99.9% fresh for 12 s or more.
One run of `gateway-overload` stayed at 80% to 86%. A wiped region cost the others up to 16% of their reads. These were the causes.

## 1. The CPU quota was a load of its own

The scenarios gave a node 0.1 core by stopping it with SIGSTOP 100 times a second. Go profiles show no kernel time, so this went unseen until `perf record -g`:
30% of the node's samples were in `arch_do_signal_or_restart`. Every thread wakes to stop, so the cost grows with the thread count. Another 6% went to gathering the
metrics, which the harness scrapes four times a second. **Wrong guesses before that:** garbage collection, and allocation per fill.

The six nodes now share one core through their affinity. With no other change, `log-pause` recovered in 1.0 s at a capacity of 156,000 keys/s. Under the quota, a few minutes
earlier on the same busy machine, it had not recovered at a capacity of 15,000.

## 2. The pace sustained itself

The intake held the *longest* wait of each 40 ms at 50 ms, and each refusal prolonged the overload. A process whose stalls exceed 50 ms therefore kept refusing a load that it had
served. On the fleet, a probe at 170,000 keys/s was 90.4% fresh and one at 238,000 was 91.5%. `TestStallsDoNotSustainAnOverload` shows it with one queue: with stalls of 60 ms, the
old code shed 19,423 of 20,000 requests, 2 to 7 s after a spike.

| Change | Result in the two models of `flow/intake_test.go` |
| --- | --- |
| Control the mean wait, counted per socket read | Recovers. Under overload, waits reach 370 to 850 ms: many small punctual reads outvote the backlog. |
| Weigh waits and the shed share by bytes | Waits stay under 100 ms. Recovers with stalls of up to 90 ms. |
| Allow a longer wait as the shed share falls | Recovers with stalls of up to 120 ms. |
| Pace only from an overload's second period | One stall of 250 ms costs only the requests that it made overdue. |
| Discount the part of a wait that looks like a pause. **Not kept.** | Recovers with stalls of 150 ms, but a long burst of work looks the same, and waits reach 240 ms. |

With stalls of 130 ms or more the model still failed. **Wrong guess:** that the servers never report such a stall whole, because their queue clock counts at most 20 ms of a pause.
A review showed that HTTP and the node's timer do. An overload now counts as heavy only beyond the rate that was accepted before it, and the model recovers with stalls of up to 180 ms.
At 195 ms, it still sheds 154 requests.

## 3. Other regions' clients counted as home clients

A RESP client that fails over by itself was indistinguishable from a local one, and the backlog of any failover connection could start an overload.

| Option | Objection |
| --- | --- |
| Shed the newest connections first | A deployment's new processes would be refused in their own region. |
| Classify by the socket's least round trip | A proxy hides it, and no test on one machine could exercise it. |
| The client's name gives its region. **Chosen.** | An application that omits it still competes with home clients. |

A threshold alone let bursts of failover input through, whose forwards then overloaded the node. That input now has a pace of its own. In one pair of runs at a fixed load, the receiving region's
worst second during the flood rose from 95.9% to 99.9%.

## 4. Go clients starved beside RESP clients

At five times the capacity, Go clients got 8.8% of their reads and RESP clients 53%. Both met the same refusal probability, and the Go client's throttle then sends less, until it has almost
nothing. Each class now has half of the pace, and what the other leaves.

Two more causes hit Go clients first. Neither was measured alone on a fleet.
- A connection that filled its read buffer in every turn counted as waiting since it was last empty: 230 ms in a test whose input was never older than two turns. `FIONREAD` now marks the backlog.
- A turn read 8 KiB, which is less than a client sends during a slow pass. It now reads up to four times.

## 5. Gateway weights recovered unevenly

In a spike all weights fell to 1% together. They then rose at the same absolute rate from different times, so one gateway briefly had several times the weight of the other. That is the likely
reason why one region stayed at 66% to 77% for 4 s. A weight now falls only while another gateway has room.

## 6. The harness and the machines

- `--misses` took a mutex for each refused key. At 5M keys/s the generator fell 2 s behind, which moved the spike's end. It now tallies a page at once.
- Two nodes on one core are not independent: failover load on one takes the share that the other had been borrowing.
- On a busy machine, one core's time for a socket round trip varied from 1.86 to 2.96 µs between seconds. That exceeds the 20% of headroom in these scenarios, so only runs on an idle machine count.
  On a separate virtual machine with 16% of steal time, goodput varied threefold within one run.

## Results

[Performance](../../docs/reference/performance.md#one-machine) has one run of each scenario on an idle machine. In its `overload-5x`, Go clients got 25.7% of their reads and RESP clients 26.1%.

| `region-wipe-at-capacity`, other regions, %; three runs each on 16 cores, beside `gateway-overload` | Measured capacity, keys/s | Result |
| --- | --- | --- |
| 825cc3f, before any change to the product | 1.0M to 1.2M | 79.5, 75.4, 79.5 |
| 293b615, alternating with it: names and the new pace | 0.9M to 1.5M | 90.5, 95.4, 99.98 |
| 293b615, on a host that withheld half of the CPU time | 0.44M | 100, 100, 100 |
| c2200a9, alternating with it: the failover pace | 0.44M | 100, 99.99, 100 |

The result follows the probe: a run passes when the probe reads low. **Recovery is therefore not shown.** Three runs of `log-pause` without its pause measured capacities of 131,000, 170,000 and 370,000 keys/s.
The first two never dipped. The third did, to 82% in one second, so dips need no trigger. A verdict needs a machine of constant speed, or a control fleet on the same core at the same time.
One run under the old quota of 0.1 core recovered in 0.4 s, at a capacity of 30,000.

## `gateway-overload` at 84096c5a

One run on an idle machine had taken 8.9 s to recover. Two runs with `--misses`, on eight cores of a shared one, show two separate effects. **Neither is fixed.**

| Effect | Evidence |
| --- | --- |
| The Go client's throttle outlasts the spike by 2 to 3 s. It counts its own refusals, so it forgets ten times the load slowly. | In the second and third second, only the clients refused, and a region was 94.7% to 99.9% fresh. |
| Single later seconds dip, which sets the scenario's result. | At "80% of the capacity", the six gateways use 0.92 to 1.00 of their one core. One run was 98.05% fresh before its spike. In the other, two dips began with a gateway's collection of about 150 ms; two more collections caused none, and one dip had none. The host also withheld CPU time. |

00cb3cd5 ends a throttle when its server's status leaves `overloaded`. In two runs, the worst region's second second was 99.5% and 99.9% fresh, against 93.5% to 98.8% in four without it; a fifth, at under half the load, had 100%.
In eleven further runs of the two builds the load generator was starved, as it was in six of `overload-5x`, so the effect on a lasting overload is known only from a model of one server and 16 throttled clients:

| Load | Goodput without, with | Last refusal after its end, ms | Times that the status left `overloaded` in 20 s |
| --- | --- | --- | --- |
| Twice the capacity | 89.3%, 89.5% | 160, 210 | 12 |
| Five times | 88.4%, 87.4% | 550, 390 | 8 |
| Ten times | 87.8%, 84.3% | 730, 280 | 6 |

Throttles alone make a server leave that state within an overload, and each reset then sends it the whole load. The change was removed, because it costs goodput and leaves the later dips.
With half of the load from clients without a throttle, the model had no such reset from twice the capacity on.
