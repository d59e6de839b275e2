# Hot rows and interactive clients

## Problem

`COMMIT` releases its locks before its record is durable, so a pipelined transaction holds a hot row for microseconds. An
interactive one lost that advantage. The reply to its `UPDATE` waited until the version that it had read was durable, with
the row locked, and only then could the client send `COMMIT`. So a row took one update per log sync plus client round trip.

At 30,000 bookings/s, each of the 32 hottest voyages gets about 100 updates a second. Syncs of 10 ms, or a network with a
round trip of 5 ms, would saturate them.

## Options

| Option | Result |
| --- | --- |
| No reply inside a transaction waits | Rejected: a `SELECT` would show a value that a failover can lose |
| Read the newest durable version | Rejected: a scan may have shown a later commit already, and an update needs the newest |
| **A reply waits only for what it shows** | Built |

`UPDATE 1` for a primary key shows only that the row exists. Each cache entry therefore records the position since which
its key has had a row, and such a reply waits for that position. The session remembers the rest, and waits for it before any
other result, any error and the transaction's end. Waiting is the default: the binder marks the two statement shapes that
may skip it. A plain `INSERT` is the second one, because many transactions end with a history row.

A satisfied `CHECK` says something about the old value, and so can a volatile function, so both keep the wait. So does
an assignment to the primary key, which the first version overlooked: the count of a later update showed the new key.
The absence of an overflow also says something. That was first stated as a limit, and
[fixed later](bug-update-succeeds-on-lost-commit.md).

## Measurements

In the simulator, where the client and the log nodes are both one round trip from the primary, eight interactive clients
update one row 100 times in 100 round trips. With `RETURNING`, which still waits, they do so 49 times.

## Wrong guess

This convoy was the suspect for the stalls of interactive nights on one machine. The trace of slow transactions gave locks
only 0.4 ms of a p99 of 8.5 ms there, before this change. It matters when the log is slow or far away.
