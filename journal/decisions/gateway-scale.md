# 3,000 clients on 60 machines

## Set-up

Three regions, 30, 60 and 80 ms apart. Each has 20 one-core nodes of 15M entries, 3 gateways and 4 generators of 4 cores each, and 1,000 clients:
500 Go, 250 standalone and 250 cluster. The RESP clients are the generator's models of stock libraries. Each region offers 300,000 reads/s and 7,500 writes/s, with TLS.
The burst is 50,000 reads of one uncached key from all 3,000 clients, 8 s after the restart, and r1's third of it counts in its share. The machines are shared VMs whose
traffic goes through tunnels on their own cores, and their speeds vary.

```sh
fleet/host.sh HOST DATA OUTPUT run PLAN TIME 1 native=500,standalone=250,cluster=250
```

## What the first run found

A 52 s cold restart on an early build of the gateway was 99.85% fresh from the restart.

1. **The burst took 236 to 260 ms in r0 and r1, and 35% of it was late.** The first guess was the cost of 50,000 replies, but each generator's replies all arrived within 16 ms.
   The times fit a hedge after 150 ms, and the code showed why: a miss waited for the warming owner, which its transfer saturates. Urgent fills used to pass such an owner, but
   gateways merge the burst into a few reads, so no fill looked urgent. Now a key that two complete copies lack waits for a third owner only 25 ms past its round trip (0e851af).
   In a unit test with that owner paused, the read takes under 105 ms instead of 520. The price is one origin read for a key that only the slow owner holds.
   The gain on the machines is not isolated: a second run before the change took 214 ms, and those after it 158 to 237 ms. For r2, lookup and admission alone are 140 ms of round trips.
2. **A donor that was briefly busy refused 268 failover reads** while r2 had room. The router kept every overload refusal, so that load cannot spread. A read that has
   already left its region may now use another one that reports spare capacity (df0ae24).

## Results

Every run of the two commits. ee98133 has the fix for duplicated RESP replies, which random faults with gateways found; f160f68 does not. No run violated a promise.

| Plan | Measure | Target | f160f68 | ee98133 |
| --- | --- | --- | --- | --- |
| `steady` | Fresh, % | 99.999 | 100, 100, 100 | |
| | Page p99, ms | 25 | 22.9, **46.9**, **35.7** | |
| | Median node CPU, % | 29.8 with 2 clients, plus 5 | 29.2, 30.8, 30.8 | |
| `cold-restart` | r1 fresh from the restart, % | 99.999 | 100, 100, **99.9963** | 100, 100, 100 |
| | From the fault, % | 99.99 | 100, 100, 99.9966 | 100, 100, 100 |
| | Worst second, % | 99.9 | 100, 100, **99.56** | 100, 100, 100 |
| | r1's writes, % | 99.999 | 100, 100, 100 | 100, 100, 100 |
| | Time to 99% local, s | 40 | **44, 48, 101** | **50, 50, 50** |
| | Burst p99.9, ms | All within 250 | 237, 214, 158 | 222, 162, 165 |
| `silent-restart` | r1's reads from the fault, and its writes, % | As above | | 100, 100, 100 |
| | Slowest page, with r0 30 ms away, ms | 160 | | **204, 206, 210** |
| | Time to 99% local, s | 40 | | **47, 46, 48** |
| | Burst p99.9, ms | All within 250 | | 173, 164, 230 |
| `gateway-restart` | r1 fresh from 2 s after the launch, % | 99.99 | 100, 100, 100 | 100 |
| `gateway-faults`, one dies | Go clients fresh, % | 99.9 | 100, 100, 100 | |
| | Cluster clients, % | 99.9 | 99.994, 99.982, 99.955 | |
| `gateway-faults`, one at half its CPU | Go clients, % | 99.9 | 99.997, 99.999, 99.9997 | |
| | Cluster clients, % | 99.9 | 99.971, **99.853**, 99.994 | |

100 means that no read missed; a restart has 36M in r1. Every burst was wholly answered within 250 ms, for one origin read. The other regions kept 99.999% from the fault, except in
ee98133's `gateway-restart`: **99.998%**, from 408 late reads. There r1's Go clients use other regions' gateways while their own are down, which raised r1's share from the launch from about 98% to 99.3%.

- **The cold restart that missed** had 1,321 late reads, of at most 302 ms, all from one gateway in one second, 63 s after the restart. The region was warm by then.
  A pause of that machine is likely, since the hosts took 4% to 14% of the gateways' busy time, but it was not shown. The 101 s to local is a later dip of one second; the region was wholly local after 50 s.
- **The slowed gateway** shed 6,800 reads in its first second. Go clients resend those to another gateway, and RESP clients cannot.
- **Page p99** follows the slowest machine. A 40 s trial had 104 ms in r0, where one gateway's machine got less CPU time, and 21 to 27 ms in r2. A RESP client stays on a gateway that is slow but not queueing.
- **A gateway that dies** leaves its writes in flight unknown: 0.04% to 0.1% of its region's writes in 30 s.

## Five times the load

One cold restart of ee98133 at 75,000 reads/s per node, with four direct Go clients per region instead of gateways: r1 was **99.53%** fresh from the restart, the others 99.57%, and r1 was
still 0% local after 70 s. Of the misses that the generators listed, 45% were refusals by the Go client itself, whose run queue stood on a 4-core machine at 375,000 keys/s. The rest were not
traced; the warm nodes were at 70% CPU, where these machines saturate. A run at ten times the load was abandoned. Nothing between one and five times was tried, so the
target of 150,000 reads/s per node is missed, and the highest load shown at 99.999% is 15,000.

## On one machine

The gateway scenarios at 4158cb4, four at once on 32 cores, three times. The host withheld 126 to 286 CPU-seconds in each round, and the generators sent late.

| Scenario, cores | Target | Results |
| --- | --- | --- |
| `gateway-baseline`, 7 | 99.999% from the restart; all of the burst | **99.26%; 51%**. Met. Met; **98.5%** |
| `gateway-silent-region`, 7 | The same | **99.53%; 92%**. **99.92%; 96%**. Met |
| `gateway-restart`, 6 | 99.99% | **99.67%**. **99.76%**. Met |
| `gateway-overload`, 12 | 99.9% within 3 s | **Back only to 99.6% for Go and 98.2% for RESP**. 0.6 s. 0.7 s |

Alone on 32 idle cores at 91bccc1, `gateway-baseline` met every target in three runs, and `gateway-overload` missed in all three. The contended runs had passed at a measured
capacity of only 55,000 to 65,000 reads/s. The cause was not traced.

| Measured capacity, reads/s | Every second at 99.9% after | Fresh from 3 s on, Go / RESP |
| ---: | --- | --- |
| 240,000; only 99.27% fresh before the spike | Not within 15 s | 86.43% / 80.08% |
| 142,705 | 11.2 s | 99.99% / 99.96% |
| 240,000 | 12.2 s | 99.97% / 99.73% |
