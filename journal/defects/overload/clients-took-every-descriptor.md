# Idle clients took every descriptor, and a process never reconnected

- **Found by** an independent model tester of the limits, from a reviewer's lead.
- **Symptom.** With `RLIMIT_NOFILE` at 1,024 and 1,200 idle clients, a gateway refused every read after its nodes had restarted: `too many open files`. A node lost its log and failed its snapshots. New clients and health checks hung.
- **Cause.** Nothing read the limit. The accept loop took each descriptor that a lost peer connection freed. Even the units' 65,536 was below a gateway's default for its two ports together.
- **Fix.** `transport.DescriptorLimit` divides the limit. The client ports' listeners share one semaphore, and wait for it before they accept. The connection table has a lower count for all ports, at which it evicts and refuses as at its other limits.
- **Rejected.** Lowering `max_connections` of each port to half: a gateway with 50,000 RESP clients would lose half of them under the units' limit.
- **Elsewhere.** The sidecar and the HTTP port of the other roles had the same mistake, and share the fix. The status page has its own small limit.
- **Tests.** `TestClientsLeaveDescriptorsForPeers` failed without it, on a real node. `TestPortsShareTheDescriptorLimit` covers the release.
- **Cost.** One semaphore operation for each accept and close. A process with under 16,384 descriptors takes 3/8 of them in clients.
