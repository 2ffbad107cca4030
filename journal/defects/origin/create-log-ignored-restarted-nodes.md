# `create-log` accepted an outdated store once the nodes had restarted

- **Found by:** an independent model tester, on real processes with the simulated origin, after [the first fix](create-log-accepted-an-outdated-store.md).
- **Symptom:** the node's snapshots were ahead of the store, but the command succeeded, and `STRICT` returned 10 at version 2 after 20 at version 3.
- **Cause:** the only evidence was a subscription, and a node loads its snapshots and subscribes only once it has a head and a map.
- **Fix:** a node that has no head 500 ms after its start reads its snapshots' highest index, and sends it to every log replica in a subscription to no partition. No message changes.
- **Test:** the third restore of `TestCreateLogRestoresABackupOnlyOnRequestAndReusesNoVersion`.
- **Cost:** such a start reads the snapshots' metadata and change files twice.
- **Not covered:** a node that is down or still reads those files. [A later fix](create-log-trusted-silent-nodes.md) needs no report from it.
