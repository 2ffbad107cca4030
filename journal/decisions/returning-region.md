# A region that returns under other names or addresses

## New names

Replacements that started within 1.5 s of a kill became successors before the dead nodes were noticed. Once they owned a partition they stopped counting
as replacements, so the region stayed in a mass failure, in which nothing moves.

| Option | Verdict |
| --- | --- |
| Count against `cache.initial_nodes` | It can be unset or out of date. |
| Delay every join's moves by the heartbeat timeout | Does not help when nodes are added first and the old ones stop later. Still waits for the 5 min grace. |
| Pair a dead node with any recent join, at once | A 2 s stall during growth would swap a warm node for an empty one. |
| Pair it at once only with a node that joined after its last heartbeat; earlier joins of the last hour only offset a mass failure | Chosen. |

A new leader has no join times, and treats the nodes below their share as recent. Nodes that finished joining under the previous leader offset nothing; `remove-node` resolves that.

A dead node now stays in the map without partitions. A separate list would have been a new field, on which a leader of 17bbe9b panics. Such a leader merely drops these nodes.

## New addresses

[Node names](node-names.md) explains why a moved name waits for `max_stale`: the former process may be cut off, not dead. Only evidence of its exit can shorten that.

| Evidence | Verdict |
| --- | --- |
| A token on the disk | A copy of the disk has it too. |
| A refused connection to the old address | A firewall can send that. |
| The directory's `flock`, named by boot ID, device and inode, in the heartbeat | Chosen. The kernel grants it only after the holder's exit. Its clock orders the holders, so a delayed heartbeat cannot take the name back. |
| The operator's word, `release-name` | Chosen for all other cases. |

The controller keeps locks only in memory, and distrusts an address that has reported two within one lease. It assumes that it hears at least one heartbeat of each process that gets a lease.
**A name that moves to another machine or directory still waits.** With recreated directories, the nodes became ready after 14 s and then refused the catalog family.

Replacing the former holder's flag with a duration left that at 0 after a change of leader. No test noticed; one does now.

## Measurements

`lodestar verify --scenario NAME --load-scale 0.1 --items 100000`: 3 x 2 nodes, 60 ms apart, on three cores of a busy machine. The kill is at 5 s. Three runs after the change, one before.

| The region returns | Fresh from the kill | First second 99% local | Fresh with the other regions paused |
| --- | --- | --- | --- |
| Under its names and addresses, empty | 100% | 9th | 100% |
| `region-new-names`, before | 99.86% | Never | 66.5% |
| `region-new-names` | 100% | 10th | 100% |
| `region-new-addresses`, before | 99.73% | Never | 43.5% |
| `region-new-addresses` | 100% | 7th, from its snapshots | 100% |

New names are a second later than the old ones, because of the heartbeat timeout. The scenarios first ended 5 s after the pause, where every variant, the
control too, was still 2-3% less local than before; they now end after 15 s, as `region-wipe` does.
