# The image, the Helm chart and their test

Most teams that would run Lodestar run Kubernetes, and there was neither an image nor a chart. No container engine was available to test one.

## The image

| Option | Result |
| --- | --- |
| A Dockerfile | It needs a daemon or a rootless builder, and could not have been tested. |
| ko | It starts from a base image in a registry. Not tried. |
| go-containerregistry, from an empty image | Chosen. Both architectures take 30 MB compressed, and the same source gives the same digest. It is in the tools module, so the executable gains no dependency. |

The root certificates come from `golang.org/x/crypto/x509roots`, which `go.sum` pins, and not from the build machine.

## Telling a scale-down from a restart

Both send SIGTERM. A drain at each restart would move every partition twice, and no drain would leave a removed node's partitions without an owner for five minutes.

| Option | Result |
| --- | --- |
| A pre-upgrade Job that drains the ordinals that go away | It misses `kubectl scale`, needs `lookup`, and a drained node must then stay up without rejoining. A failed upgrade leaves nodes drained. |
| A preStop hook that reads the count from a mounted ConfigMap | The kubelet updates that file up to a minute after the controller deletes the pod. |
| A preStop hook that asks the API server and runs `lodestar drain` | Every cache pod would hold the administrator's token. |
| The process asks the API server on SIGTERM | Chosen. One GET with `net/http`, and a role that may read one StatefulSet's scale. |

Gateways do the same, with a new field of their heartbeat. A stopped gateway stays listed as down for five minutes and `LodestarProcessDown` fires after two, so each step of the autoscaler would have raised an alert.
They are a StatefulSet, although they have no disk, because clients check their DNS names against a certificate.

## Secrets

A Job that creates Secrets needs the right to write them. Templates with `lookup` need none, and one Secret with the CA and the tokens is all that another region must copy.
Their cost is that certificates are renewed only by an upgrade, and that tools which render without a cluster must bring their own Secrets. cert-manager removes the first.

## Details that the first draft had wrong, or nearly

- Helm's values are floats, which Lodestar's integer settings refuse, so the chart prints its own TOML.
- The bootstrap is no hook, because `--wait` runs post-install hooks after the pods are ready. A Job of the installation alone is deleted by the upgrade that corrects a wrong URL, so an unfinished Job is rendered again, with its original deadline.
- A rolling update never passes a pod that is not ready, and none is before the bootstrap. That correction therefore needs the pods deleted; the manual says so.
- A pod is ready before its peers' DNS caches have its address. `minReadySeconds` would hold a rolling update, but not an eviction. The readiness probe's initial delay holds both.

## The test

The controller manager and the scheduler come with the API server's package, so the test uses them instead of imitating a rolling update. It supplies only what runs on a node.
It has its own few API types, because client-go would add dozens of modules to `go.mod` for one test. Pods are routed, not bridged: a bridge would need a neighbor entry for each pair of them.

| Finding | Cause | Change |
| --- | --- | --- |
| Versions fell "at one gateway", 477 times in the first rolling upgrade | A stale record led a RESP connection to a cache node that had taken the gateway's address. Each process was monotonic, but the client could not know that it had reached another. | A node [refuses a handshake for another pod's name](network-bootstrap.md), and the load generator sends that name. |
| Every watch ended at once | With etcd 3.4.16, a watch that names no resource version failed. | They start at version 0. |
| 514 of 349,896 reads were late in a rolling upgrade | On four cores of a machine with a load average above 150, the generator itself sent up to 227 ms late, while other tests ran Helm and `initdb`. | The control plane has a lower priority than the pods. That alone was worse: see the next row. |
| Up to 18% of reads missed, and Helm took minutes | The two loaded fleets ran in parallel. Their 45 pods alone left four cores no idle time, and starved the control plane. | The tests run one at a time. The load and the limit are unchanged. |
| 2 of 148,848 reads took up to 257 ms in a scale-up | In that second the origin returned to its preferred replica, which took about 190 ms on the saturated cores. Misses wait for a handover. | The same. |

The Certificate, ScrapeConfig and PrometheusRule passed strict validation against the definitions of cert-manager 251824627 and prometheus-operator 7f4774d70, once. The test's own definitions have no schema.

## Results

Five runs followed those changes, on a machine whose load average was 56 to 173 on 32 cores. Three passed, on four cores, in 255 to 281 s. In two of those the test had a raised priority.

| Operation | Reads that were not fresh within 250 ms, in the three |
| --- | --- |
| The default fleet's upgrade, evictions and new certificates | 0 of 1.3M |
| Three regions: the rolling upgrade | 0 of 1,053,624; 8 of 1,116,408; 0 of 923,184 |
| Three regions: scaling up and down | 0 of 1.6M |
| Every pod is killed | 23% to 27% of the 13 to 16 s until all were ready |
| The preferred region loses its volumes, while the caches are still filling | 0.5% to 2.9% of 17 to 23 s |

No promise was violated. The 8 late reads were in the second in which a node of another region wrote its last snapshot.

The other two runs, on four and eight cores at load averages of 173 and 128, reached limits of 330 s and 250 s in the three-region test. Both had late reads, and would have failed the limit. Compilers were running on the second one's cores just after it.
The control plane's lower priority probably makes it very slow once other programs share its cores. The test has not run on eight idle cores, which is what CI gives it.

## A second look

The test's 2 s of stale DNS are shorter than the 10 s after which the origin returns to its preferred replica. CoreDNS's 30 s are not. With them, the default fleet's upgrade
returned the origin to a pod that reached the log, and that no node or admission server could resolve: 17 s without a write or a miss, and 78,794 refused reads of 1.5M.

| Option | Result |
| --- | --- |
| A setting for the return's delay, from `dnsCacheSeconds` | Rejected. It is right only if the value is, and only for DNS. |
| The active replica dials its successor | Rejected. That shows one resolver's cache, and each CoreDNS pod has its own. |
| Each replica reports its number of clients through the log, and the return waits until the successor has as many | Chosen. The same upgrade returned after 29.5 s, refused no read and acknowledged all 18,072 writes. 547 reads were late, all in three seconds in which no pod had stopped for 15 s. |

A dead client's connection delays the return until the listener's idle timeout of two minutes. The return is never urgent.

That run's logs showed that a handover took 7 ms, and that admission then waited 50 ms and a round trip for the former replica's last replies, with no read in flight. It now turns to the successor at once.
With 80 ms between regions, admission was suspended for 280 ms in each of two handovers. The misses of that time are late, and removing that needs a predecessor that reads while its successor claims. It is not built.

| Default fleet, with `clients.tls=false` | Reads that were fresh |
| --- | --- |
| An upgrade with a scale-up, a new user and new certificates | All 401,976 |
| `helm rollback` to the installation, which runs its bootstrap again | All 328,584 |
| A scale-down whose query the API server refuses, and then `remove-node` | All 210,312 |
| `helm uninstall`, and an installation on the same volumes | No promise was violated |

`helm template` could have failed for values that generate Secrets, since it makes another CA at each run. Linters and reviews render the defaults, so the Secrets are immutable instead, and the API server refuses the second set.

The test's caches start empty, so a quarter to a half of its reads are misses. A miss waits up to 500 ms for a briefly silent owner in any region, to spare the budget. So a stall of 250 ms in any one cache node or
admission server, or in the origin, makes reads late everywhere. On the cores of these runs, the host withheld 40% of the time in one sample. The progress log now has the idle and stolen time of each second with a late read.

| Three regions, on four cores | Result |
| --- | --- |
| The test as it is | It failed: 3,088 of 1,278,600 reads of the upgrade were late. Most seconds with late reads had 9 to 15 of the machine's 32 cores stolen, and several had no pod event. The planned operations after it had none. |
| 80 ms between regions, 30 s of stale DNS, on quieter cores | 19,786 of 1,859,664 reads were late, none was refused, and every write was acknowledged. |

The second has two causes. Each handover delayed misses, to as much as 674 ms. And while a node was unreachable and the origin in another region, 3% to 10% of its region's reads took 250 to 275 ms.
That fits three round trips: a substitute asks the other regions' owners one after another, and then admission. Asking both owners at once would save one, but doubles the lookups during a region's restart, so it needs a measurement at scale. It is not built.
The 8 late reads of the earlier run were not reproduced apart from stolen time.
