# Frequencies travel with their entries

## Problem

A chunk said only whether an entry had been read, and a snapshot not even that. After a rolling restart, or as the donor of a second failure, a node therefore had no ranking, and its hot pass was a random sample or empty.

## Encoding

| Option | Verdict |
| --- | --- |
| A byte per read entry | 0.8% more bytes after a day, and about 2% of compressed text |
| Entries sorted by frequency, with run lengths | Free, but the scan needs 14 buffers or a second pass. |
| The four high bits of the entry's kind | Chosen. Free, and the donor loses a copy, because it no longer moves read entries to the front. |

A node of the first release gets its own layout, converted per chunk. Mistake: exports at first got the new snapshot format too, which such a node cannot load. Only a file with frequencies has it now.

`lodestar export-share --prior-reads` draws each entry's counter from a Poisson process at the generator's Zipf share, so a scale test starts with a day's frequencies and with their noise. It omits aging, about one step a day.

## Tiers

The passes take the top 1/128 of each leaf, then the rest of the top 1/32, then everything, so 3% is sent twice. The first tier matters for a slow transfer: at the least rate it takes 8 s instead of 30.
Its gain was not measured on a fleet. It costs a round trip and one more scan of the donor's index.

Sending the tail by frequency too would reach 99% local at about 86% of the bytes instead of 98%. It was not built, because a pass must not skip what an earlier one may have missed:

| Way to know what was sent | Objection |
| --- | --- |
| A threshold | An entry that crosses it between the passes is in neither. Other nodes rely on a warm copy being complete. |
| A mark at the donor | A bucket has 9 spare bits for 11 slots, and another donor could not continue. |
| A count per range, and a repeat on a mismatch | At an estimated 0.02% of entries crossing, nearly every range would repeat. |

## A wrong bound that this work found

An entry from a snapshot's change file reported the offset before its frame as `written_at`. Replies between nodes had used the floor instead, which hid it, but gateways got the low bound. The simulation
failed on it as soon as other nodes' hits took the gateways' path.
