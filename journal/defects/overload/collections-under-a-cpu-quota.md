# Refusals long after a spike coincide with garbage collections

- **Found by** model reviews of `gateway-overload-quota`; see the [earlier runs](overload-at-fixed-rates.md).
- **Symptom.** Gateways at 0.15 core refuse reads in single seconds, long after a spike has ended.

## The full size on a quiet host

One run of 96af6bb, alone on 32 cores, measured a capacity of 370,131 keys/s and offered 296,104. It broke no promise, and missed three targets.

| Window | Fresh |
| --- | --- |
| The 5 s before the spike | 99.78% |
| Seconds 1 to 4 after it, in the worst region | 51%, 95.5%, 98.4%, 99.4% |
| Seconds 5 to 15 | 100%, but for one region in the 9th (99.15%) and one in the 13th (95.23%) |
| From 3 s after it | 99.82%: Go clients 99.91%, RESP clients **99.72%**, with **99.77%** of their writes acknowledged |

Every second was 99.9% fresh only after **12.2 s**, against a target of 3. But the fleet was no worse from 3 s after the spike than before it.

## Without a spike

Five runs of 60 s offered 96,000 keys/s, 80% of the measured capacity, to one region with two gateways. They had four cores of a busy host, and `GODEBUG=gctrace=1`.

- Six isolated seconds were 95.7% to 99.2% fresh. Each coincided with a gateway's collection of 159 to 346 ms. In one run, four of them followed one gateway's collections, 15 s apart, and its reads took up to 280 ms.
- Most collections were shorter, and cost no read. Two runs were 100% fresh.
- In the four runs that measured it, both gateways used 100% of their quota at that load.

So a collection takes time from a process that has none to spare, and the shedder refuses the input that has become overdue. The next second is at 100% again. This is a shortage of capacity, and no state that sustains itself.

## Result

- **Fix and cost:** none.
- **Failed attempt:** `GOGC=3000` was meant as a control without collections, in two of the five runs. The gateways collected as often, so the evidence is the coincidence alone.
- **Test:** `TestGarbageCollectionUnderACPUQuotaShedsNothing` is an expected failure. It runs the shedder on virtual time, and models a collection as a stall of the measured length, so it would not notice a cheaper one. It requires that nothing is shed outside that second.
