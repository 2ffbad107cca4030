# Operator commands

## Changing the budget

Closing every session and granting new shares is the simplest safe way, but it stops all origin reads for a second, also for a raise. Shares are instead resized
in place, and there are always 12, some of them empty at a budget below 12.

- **Lowering** removes a permit only when it is free. Dropping one in flight is tempting, because service would continue, but a raise that follows would
  replace it while its read is still in the network, and both would arrive together. The price is a gap of up to a second under saturation.
- **In force** means that the audit judges by it. The origin waits for every session's confirmation, which follows that session's last old read on the
  same stream, and then for one second.
- **Persistence.** An operator lowers the budget to protect a database, so a restart must not raise it again. The stored value is tied to the configured one
  that it overrode: whichever changed last wins.

The first version forgot the old budget at a restart, and refused to suspend sessions during a lowering. Two of its mutants survived: the tests judged only seconds that
end with a read, and a lowering stops reads for about a second. Judging also the second that ends with the change showed that a restart could declare a lower
budget while the last second still held the old one's reads. The origin now stores a ceiling and treats a start as one more lowering, which removed both special cases.

## Explain

A second copy of the routing rules would drift. `advanceFill` is split into `planStep`, which only decides, and the sending; admission has the same split. The
command calls them with an unregistered fill, and passes each process the others' answers. Running a real read with a trace flag was rejected, because it would fill the key and
change the answer.

## Status

Scraping `/metrics` would gather the Go runtime's collectors on each of 400 nodes, and has no reasons in it. Each role builds one small JSON document in a turn. Every process is asked
once, as soon as any replica has named it, so any number of hung processes cost one timeout. The time left is computed on the node from the transfer cursors, so one sample is enough: at 50% of a
transfer it said 5 s, and the transfer took a little over 5 s.

## Replacing a log replica

An empty replica already rejoined by itself, but addresses were fixed at start.

| Option | Verdict |
| --- | --- |
| Keep the addresses in the log | A process needs an address to read them, so its file must change anyway. |
| The command pushes the new address | A restart with an old file would silently undo the move. |
| Each process reads its own file again | Chosen: success shows that the move is durable on that host. |

A returning old host is a danger to I8: a restarted replica that hears from "every other replica" would take its old position for that of the replacement. A status now
carries its sender's address, and one from an unlisted address is rejected. That did not cover a replica that restarts with both an old disk and an old file while the old host runs too,
so a status also carries the whole list, and peers with another list verify nobody ([audit](audit.md)).

That still failed when every file was old. With one old disk and the old host back, a test got head 10 after 20 was acknowledged: the three agreed on their list, and the
lagging replica with the only current disk was elected. That disk does know the replacement, because a replica acknowledges each membership change of a move.

| Option | Verdict |
| --- | --- |
| Distrust any peer whose member ID is not the current one | One replica with an old disk at its own address would then block a restart of all three forever. |
| Store the address list on disk | A new format, and a changed file is also the legitimate way to move. |
| Put 15 bits of the address's hash into a rejoining member's ID | Chosen: no format changes. A voter with another ID at another address is a replaced host, and verifies nobody. |

An old host that returns with an *empty* disk cannot be told from a deliberate move back. It is a lost disk, so with another old one it is beyond the assumption of one in three.

## Timing large fleets

102 nodes with TLS keep about 27 of 32 cores busy without any load, so their timings mostly measure the machine. On 10 cores, healthy processes missed the 1 s reply timeout and a
returning node stayed at 33% warm for 30 s; neither happened on 32. 399 nodes drove the load average to 900 and gave no figure in 130 s. The cause was [garbage collection](stalls.md#idle-nodes-that-used-27-cores). The 400-node status is therefore tested only against mocks.
