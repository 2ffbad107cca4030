# Transport security

Any process that reached a port could publish a record, donate a value, spend the origin's budget, or make the origin write files.

## Who may do what

- **A certificate per role, not per machine.** Cache nodes must join without being listed, and the promises depend only on roles. The role is a DNS
  name in the certificate, so the dialer's check is the TLS library's ordinary one. `certs issue` gives a machine its own keys if that is preferred.
- **Two certificates per role.** Clients verify host names, so theirs can list a whole /24. That list would otherwise travel in every handshake
  between roles. The server certificate names no role, and opens no RPC port.
- **Authorization sits outside the state machines**, in a handler for each caller's role, so the simulation is unchanged. The first table was
  written from the design, and was wrong: the origin also queries the log's head. The fleet did not start, and the log named the message.
- **No plaintext mode between roles**, on loopback either. On a shared host any user could otherwise publish, and every test now runs the deployed path.
- **Secrets are stored as unsalted SHA-256.** They are random 130-bit tokens by default, and a slow hash would make each HTTP request and each
  wrong guess cost a node tens of milliseconds. Chosen passwords need 16 characters.
- **The credentials file is JSON**, although the config is TOML: half of a copied TOML list is a valid shorter list, which would revoke users.
- **Files are polled each second** instead of reloaded on a signal, so a rotation is only a copy.
- **Removing a CA closes its connections, but not the fleet's own.** At first it left all open, so a leaked key kept its access until every process had been restarted.
  Closing all would end the writes in flight as unknown, and cost admission its shares for a window; staggering only spreads that. Go's TLS has no post-handshake
  authentication. So a dialer sends a connection's exported keying material over a second connection with the new certificates, which both ends then
  credit to the first. The rotation test still fails no operation, and now also holds a connection with the old key to each process.
- **A rotation step asks the fleet.** The three commands in a row used to leave the operator trusting only a CA that no server had. A marker file cannot know what was
  copied, so each process reports the CAs that it trusts and uses. A renewal under the same CA asks nobody, because expired certificates must stay renewable.

## A burst of handshakes

One thread performs 400 handshakes in each direction while it answers peer reads (`go run ./bench tls`). A handshake costs about 0.5 ms of
CPU for each side. These runs shared a busy machine; each is a median of 5.

| Design | All open, ms | Slowest read, ms |
| --- | ---: | ---: |
| A goroutine for each handshake, no bound | 378 | 181 |
| One slot, held only while a handshake computes | 612 | 244 |
| The same, taken before the first message too, with a pause of 1 ms after each 3 ms | 607, 727 | 67, 68 |

The slot alone was a wrong guess. Its release readies the next holder, so the run queue never empties, and Go then polls the network only from its
monitor thread. The pause empties the queue. On the idle machine the slowest read is 55 ms, against 32 ms for the same burst of plain TCP connections.

Go's default key exchange adds ML-KEM to X25519. The burst took 666 ms (657-689) with it and 564 ms (518-617) without, so roles use X25519 alone;
that gives up protection against a future quantum attack on recorded traffic between roles. Client ports keep the default. Session tickets are off:
a region that restarts empty holds none. Ed25519 was not tried, because browsers reject it for the status page.

## Bulk data

Go's AES-GCM ran at 2.5-2.7 GB/s on the busy machine, or about 200 µs to seal and open a 256 KiB chunk, so the cipher is most of the cost. The
rest was one `write` for each 16 KiB record. Collecting 128 KiB of records for each call took a chunk from 328 µs (327-331) to 293 µs (280-294) on the
idle machine; plain TCP takes 170 µs. Reads still take a call for each record or two. Client connections do not batch, because a stalled one would hold
a buffer that the node's memory budget does not count.

## Cost in whole nodes

The same commit was built with TLS between roles patched out, and `go run ./bench forward recovery --items 1000000` ran three times on each, in turn.

| One-core nodes | Plain TCP | Mutual TLS |
| --- | ---: | ---: |
| Forwarded reads at 200,000/s, k keys per CPU-second: asking node | 314 (311-336) | 316 (308-318) |
| The same, answering node | 750 (739-763) | 720 (663-758) |
| Reads from another region at 200,000/s: asking node | 248 (160-256) | 232 (215-241) |
| The same, answering node | 686 (635-739) | 643 (634-678) |
| Transfer, donor's ns per entry | 142 (142-157) | 210 (184-216) |
| Transfer, recipient's ns per entry | 300 (262-302) | 313 (278-335) |
| Start to warm with 3M entries, s | 1.26 (1.15-1.36) | 1.36 (1.16-1.39) |

Only the donor's cost is outside the noise.

## Memory

With 500 connections, the heap held 8.7 kB for each after small requests and 31 kB after 64 KiB ones, the client's socket included. Reserving
the larger figure at accept would allow a 256 MiB node under 200 connections. The listener instead charges 5 KiB plus the largest buffer that
`crypto/tls` has passed to `Read`, which came to 7.2 and 29.7 kB.
