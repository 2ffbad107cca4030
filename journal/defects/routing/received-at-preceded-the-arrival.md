# The Go client dated replies before their arrival

**Found by** a model tester, who traced `verify`'s violations of monotonic reads under overload. About 5% of a busy client's answers were early, by up to 170 ms. By their true arrival, the same histories had no violation.

**Cause.** A dispatcher reads the clock once for a turn, and then took results that the first dispatcher forwarded later in that turn. The checker ordered such a reply before reads that it overlapped.

**Fix.** A forwarded run carries the time of the first dispatcher's turn. That turn takes its input before it reads the clock, on both kinds of socket.

**Test.** `TestResultThatArrivesDuringATurnHasItsOwnArrivalTime`, with the mutant `dispatchers/forwardedResultKeepsItsArrival`. The tester's client, which compares `ReceivedAt` with its own socket reads, now has 0 early answers of 647,253.

**Cost.** None.
