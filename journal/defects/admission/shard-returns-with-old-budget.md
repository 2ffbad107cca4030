# A shard returned with its old budget

- **Found by** an independent model tester of the known issues.
- **Symptom.** A shard that missed `budget 200` read over 5,000 keys a second.
- **Cause.** Each origin knew only its own stored part.
- **Fix.** Origins exchange the last change with a revision, and save a newer, lower budget. A starting origin grants no share until its peers have answered or their first dials have failed. The peak is now 192.
- **Tests.** `TestOriginAppliesAReductionThatItMissed`, `TestShardsNeverExceedTheFleetsBudget`, `TestSettingsOfFormatVersion2Load`.
- **Failed or rejected.** A wait of 0.5 s was shorter than the handshake with an origin 180 ms away, as an independent model tester showed; `TestStartingOriginWaitsForADistantPeer` failed with it. Raises do not spread, because the order of two changes can depend on clocks.
- **Cost and limits.** Origins must reach each other's RPC ports. A silent peer delays a start's first grant by 3 s. A sharded origin whose budget has changed stores version 2 of its settings, which the previous release cannot read.
