# A model of the rules that the log adds to Raft

Model testers found five faults between Raft and verification, witnesses and the spare by reading. Random faults had found one: each needs several events within a round trip.
So the rules are now a Promela model in `internal/changelog/testdata/model`, which `spin` searches exhaustively.

## What it found

With one rule removed, the search shows the fault that the rule prevents.

| Removed rule | Violation |
| --- | --- |
| A confirmation follows a commit | Two leaders among five replicas |
| The vote nonce | Two leaders with a spare, also if the confirmation is fixed. No tester had shown this path. |
| The probe before a promotion | A stalled spare stops the log. |
| Only a partner waits for the spare | A returning replica waits for a dead spare. |
| No replica waits for a learner | Two voters wait for a dead one. |
| The witness's lock counts at any address | No start on other ports |
| Statuses carry the commit index | One death, of the leader, stops a log with a spare. This was new. |

It also refuted the first version of the nonce. That checked only the requests of the spare and of non-voters, to spare ordinary elections. After 4.6 million states, a voter whose log lagged
reported a replica as a non-voter, then stored that replica's promotion, and voted for it unchecked. Every Go test and both real-process scripts had passed. Now a log with a spare checks every request.

## Options for the forgotten vote

| Option | Verdict |
| --- | --- |
| Wait for every replica's status | Rejected. Five replicas would stop with one down and one restart. |
| A new member ID at each start | Rejected. It needs a leader, and costs the vote meanwhile. |
| The restarted replica skips a term | Rejected. Pre-votes do not bound a candidate's term, and each restart would force an election. |
| A replica whose log has its own demotion does not campaign | Rejected. With the longest log it then blocks the others, after one failure. |
| The leader commits an entry before it confirms | Chosen. It replaces the ReadIndex round, and needs no message. |
| Statuses carry a nonce that vote requests repeat | Chosen for verification without a leader. It also makes it safe not to hear a dead spare. |

Only the first-version nonce was built and then changed; the rejected options were judged on paper.

## Who must wait for a dead spare

"Three intact regular replicas always elect a leader" cannot hold in full. If the spare and one replica were a quorum, that replica's intact disk looks like one that has lost their commits.
The model states the exception: every regular replica may restart, except such a partner. The voters *before* the last promotion count too, because Raft applies a change only after its commit. Without them the search finds two leaders.

Joint consensus would let two healthy replicas commit during the exchange. It was not built: it changes the stored format, and leaves both faults of verification.

## Size

| Version | States per second, on a busy core |
| --- | --- |
| Choose any ranks, then test the step's condition | 86,000 |
| Conditions as guards, and one copy of each action | 305,000 |

One copy of each action for each pair of ranks did not compile. A search with a spare has 1.4 to 2.8 million states with two entries. With three entries, the search in which a replica regains its vote had 37 million and took 195 s, without a violation.
A rollback chooses any prefix of the log, since a saved copy in the state would multiply it. That omits old disks with entries that were later overwritten.
