# Configuration and set-up

Each role took about ten flags that had to agree across machines: the same lists in the same order, one partition count, and an address
spelled exactly as in those lists. Set-up took three commands, and an offset that the operator carried between hosts. Every stale family shared one `max_stale`.

## One file, and flags only for identity

Flags that override the file were rejected: they are the way in which machines come to disagree. A process's flags say only which process it is and
where its data lies. `lodestar up` writes the same file, so every scenario runs the deployed path. Servers are named by their index in the file, because
the log's member IDs and admission's shares already depend on that order. Settings of one kind of origin have their own table, beside which another kind can go.

The TOML decoder gives lines for syntax errors and unknown keys only. A second pass with its parser maps each setting to a line for the other
checks. Two surprises came from tests: the decoder ignores letter case, so that pass also refuses a key that is given twice in different case; and
`retention = 600` fails without any position, so the loader decodes growing prefixes of the file until the same error appears.

## How the log gets to its machines

| Option | Why not |
| --- | --- |
| A replica creates the log when its directory is empty | Three lost disks would look like a new fleet (I8). |
| The log's ID in the config file, with a `--bootstrap` flag | The flag stays in a unit file, and is then the first option. |
| `init` calls running replicas over the network | Certificates must exist before they start, so set-up would have two phases, and the call could be repeated against a log that lost its disks. |
| **`init` writes each data directory, and the operator moves it** | Chosen. The machine needs its secrets copied anyway, and no running process has code that creates a log. |

A leftover copy of one replica's directory is an old disk, which the rejoin rule covers. A second `init` makes another CA and another log ID, so its
processes cannot talk to the first fleet's.

## Trial

The manual's steps ran on nine network namespaces, each with its own `/etc`, `/var/lib` and host name, as an unprivileged user. A fifth cache node
joined later without an entry. With all three log disks deleted, the fleet refused reads and writes and formed no log; after `create-log` the earlier
write was read back. `systemd-analyze verify` accepts the units, but they have not run under systemd.

A machine's own name often resolves to 127.0.1.1, so a process listens on every interface instead of on the name that it advertises.
`go install example.com/lodestar/cmd/lodestar@VERSION` needs a module path that a server answers for, so the manual clones first.
