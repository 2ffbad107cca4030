# HTTP reads

## Problem

HTTP must reach 80% of an empty `net/http` handler, in requests per CPU-second on one core. `go run ./bench http` measured 57%.

## Roofline

An empty handler costs 14 to 25 µs a request, depending on the machine's load. A profile put about 11 µs of a 20 µs request in the
kernel: one write and two reads, one of which returns `EAGAIN`. No server that parks a goroutine per connection does much better than
that, so the ceiling is about 160% of the empty handler in that run (17.5 µs). The lookup is 1.5 µs.

The deciding figure came from a third contender: a handler that only sends our seven headers and a constant value reaches 82 to 93% in most runs.
`http.Server` clones, sorts and validates the header map for each response. That leaves about 2 µs for the lookup, the credential, the
timeouts and the node's other work, so tuning the handler could not meet the target.

## Attempts

Shares are of the empty handler, on Zipf keys. "Busy" is a shared machine, with 3M keys and one run of the command; its figures are
good to about 10 points. "Idle" is a machine of its own, with 15M keys and three alternating runs.

| Change | Commit | Busy | Idle |
| --- | --- | ---: | ---: |
| `http.Server`, with shared header values and no `Header.Set` | af98c89 | 57% | 62% (60-63) |
| Hijack the connection and serve its plain reads in a loop | eb87ff6 | 73%, 85% | 96% (89-119) |
| Record activity with `time.Since`. Two `clock.Now` system calls were 3% of the profile. | 327b45f | | Not timed alone |
| Parse only the target if the header lines repeat. `http.ReadRequest` was 15% of the profile. | 8ec4193 | 108% | 111% (94-114) |

The shared header values came before the benchmark, so their own gain is unknown. The loop is the gain that matters. The last two
changes together gave 111% (104-113) in runs that alternated with the second row's, which is inside that row's range, so the profile is
the better evidence for them. A client that changes a header with each request, such as a trace ID, does not get the last one.

Not built:

| Option | Why not |
| --- | --- |
| fasthttp | A second HTTP stack in every node's memory, and the other routes are `net/http` handlers. |
| Answering inside the connection's `Read` | It must guess from buffer sizes whether `net/http` is between requests. A wrong guess desynchronizes the stream. |
| A parser of our own | Two parsers that disagree allow request smuggling. The loop uses `http.ReadRequest`, and takes only a GET without a body. |
| Dropping headers | The interface fixes four, and the other three keep caches and browsers safe. |

The loop returns the connection to `http.Server` through a listener of one connection, so only public API is used. A test sends the same
inputs to both and compares the responses. `http.ReadRequest` accepts `Content-Length : 5`, which only `http.Server` rejects, so the
loop checks that itself. `Shutdown` does not wait for hijacked connections, so the listener's `Close` does.

## The loop was removed

It was a second HTTP response path, 300 lines that had to agree with `net/http` on framing, for a ratio on a secondary protocol. Batches are
12 times cheaper per key than either path. Single reads are back on the table's first row, and miss the 80%. Commit 17bbe9b has the loop.

## Entity tags

The tag was the quoted version. That gave a 304 for other bytes in two ways: a fleet that is created again reuses versions, and a `PUT` of
`19.999` returned the tag of the `20.00` that PostgreSQL stored. Adding the log ID would fix only the first. The tag now includes a hash of the
value, and a write returns none, because the node does not always learn the stored bytes.

`net/http` deletes `Transfer-Encoding` from an HTTP/1.0 request before a handler sees it, so a chunked body read as empty. Such a request now needs
`Content-Length`. With both headers, the length decides, as it does in `net/http`.

## Batch format

A JSON request cannot carry a key that is not UTF-8, and `encoding/json` would silently replace its bytes and read another key. A form
carries any byte, has an encoder in every language, and is the same text in a query and in a body.

RESP sends a reply of any size by reading dropped values again, which is most of its complexity. A batch instead holds at most 4 MiB and
fails the keys past that, each by itself. A repeated key is read once, which keeps its versions monotonic without a chain.
A batch of 24 costs 47 µs, or 12 times less per key than single reads.
