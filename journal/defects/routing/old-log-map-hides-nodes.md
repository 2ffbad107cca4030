# A map of the old log hid every new node

- **Found by** an independent model tester of histories.
- **Symptom.** After `create-log`, a Go client or gateway that reached one node which was cut off from the new log never learned of new nodes.
- **Cause.** The router asked the node with the highest epoch, and a new log restarts the epochs.
- **Fix.** Ready nodes come first, and a gateway takes no map from an unready one. A client whose nodes are all unready asks its addresses every 10 s, and prefers a ready one.
- **Tests.** `TestUnreadyNodeWithAHigherEpochHidesNoNewNode` failed without it.
- **Cost.** In an outage of the log, each client of nodes opens one connection per address every 10 s, and `New` waits up to 1 s for a silent later address.
