# Creating the log over the network

**Problem.** `init` and `create-log` wrote data directories that an operator carried to their machines, which an orchestrator cannot do. The carrying had also been the safety
mechanism: a directory existed once, so empty disks never formed a log. A job that an orchestrator may run again, at any time and twice at once, needs another.

**Invariant (I11).** A log replica becomes a first member of a log only with a plan that it stored before that log could be used. `bootstrap` starts a plan only for a fleet that has never had one committed.

## Finishing an interrupted command

| Option | Result |
| --- | --- |
| Create every replica that is empty | Rejected. Once two of three disks of a used log are lost, a rerun gives their empty successors a majority under the same log ID, which drops committed records. |
| Create the replicas at once, while the origin waits | Rejected. Two of them elect a leader and commit placement maps and name leases, which a rerun after their loss would roll back. |
| Keep the progress in the command's directory | Rejected. A job has no disk, and two jobs have two. |
| A two-phase commit, decided on the origin's disk | Chosen. The origin's store is already what binds a fleet to its log. |

With shards, every origin is prepared before any commits. A shard without a plan beside one with a log has therefore lost its disks, and is not merely late.

The roles' state machines know nothing of the protocol. A step ends the role's run, changes the closed directory with the functions that `init` and the offline `create-log` use, and starts a new run in the same process.
An exit instead would have cost a container's restart delay, and could not have returned PostgreSQL's refusal to the operator.

Over the network `create-log` sees every origin replica, so it picks the latest store itself. The offline form had to trust the operator's choice. That form stays for stopped fleets on one machine.

## Two commands at once

A survey is no snapshot. One `create-log` read empty log replicas, and then an origin that another had committed since, and stopped that origin for the hold's minute.
With a third command, it could have bound that origin to a second log. A survey now reads the log replicas last, so it sees the plan of any origin that it saw committed.
That leaves a hold of an emptied standby, sent before the commit and delivered after it, so a command that finds a log also releases the origins that it has held.

## After the loss of every disk

No protocol tells a new fleet from one whose disks and processes are all gone, so something outside must differ.

| Option | Result |
| --- | --- |
| A record that the command writes on success | Rejected. Its loss permits a second log. |
| A permit that the command removes | Chosen for operators. Its loss forbids one. |
| The job deletes a Kubernetes object | Not built. It needs write access to the API for one call, and a tool that applies manifests would recreate the object. |
| An expiry in the job's arguments | Chosen for jobs. It leaves a window, with the simulated origin only, because PostgreSQL's slot has an owner from the first start. |

Running admission servers and cache nodes narrow that window. Nodes are not listed anywhere while no log runs, so an empty replica reports the heartbeats that it gets, and the command waits until it has run for 2 s, which is eight redials.

# Reused addresses

**Problem.** A certificate names a role. With a DNS record that is stale for some seconds, `log-1` can lead to the pod of `log-2`, or one cache node's name to another node, and the handshake succeeds.
Raft, the origin's election and the witnesses of name leases all count peers by the address that they dialed.

| Option | Result |
| --- | --- |
| A certificate for each process | Rejected. The pods of a StatefulSet share one secret. |
| The listener's address in `Hello` | Rejected. A link is up at the first `Pong`, which precedes it. |
| ALPN | Rejected. Go fails a handshake without a common protocol, so earlier releases would refuse. |
| The target in the TLS server name | Chosen. Earlier releases ignore it, and it costs no round trip. The dialer verifies the certificate itself, because none has that name. |

The name holds hashes of the advertised address and of the process's name in the config file, and either suffices. The address alone would split a fleet while its file changes a host from an IP address to a DNS name.
The Go client and gateways already compared the node's name in its hello. `status` now compares the name of any process that it reaches by a DNS name.

**A wrong guess:** that stock clients need nothing, since any node answers any key. In a run of 70 s, 13 processes swapped addresses in six pairs under `verify-fleet`, with Go's 5 s cache of the hosts file as the stale record.
The checker found four falling versions: a RESP connection for `us-0` had reached another node, and stayed there. A node now refuses a TLS server name that is another known node's host, and the load generator sends that name, as stock clients do. Two further runs kept every promise, with 33 and 38 logged refusals.
That missed a gateway's name that led to a cache node, which knows no gateway. A pod's DNS name has a recognizable form and means one pod, so any other pod's is refused too. Refusing every name but its own would break load balancers and aliases.

**A second wrong guess:** that a client's server name is the host that it dialed. `ParseClusterURL` of go-redis and `ParseURL` of rueidis set the seed's host for every node.
With a wildcard certificate and two nodes in the region, each failed 13 of 20 reads, with `bad certificate` and then `broken pipe`. No server can tell such a client from one with a stale record.
The rule for known hosts (133487b2) is therefore removed: it broke working clients for good, and guarded no promise, since the third holds for an identity and not for a dialed name.
The rule for pods stays. Their addresses are reused all the time, and a Service is the usual seed.
The four falling versions were two identities' replies under one name in the history, so the load generator now asks a node that it dials by DNS for its name, with or without TLS.

**With 774188c.** Six pairs swapped addresses under 6,000 reads/s and 400 writes/s, with 4 of 10 processes on that build. Every promise held, but the leader's link for `log-0` stayed on the old `log-2`, which drops another member's messages and keeps the connection.
`log-0` had no leader from then on. An old listener does not say who it is, so the dialer cannot tell.

Two live processes with one name and one DNS name have [two identities](node-identity.md#a-host-that-moves).
