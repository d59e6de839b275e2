# Electing a standby before the lease ends

## Problem

After `kill -9` of the primary, no commit completed for 1.2 s. A second of that was the lease, which log nodes honored although the
kernel had closed the primary's connections at once. Since reads are confirmed by a majority, no result depends on the lease.

## Options

| Evidence that ends the lease | Verdict |
| --- | --- |
| A shorter lease | Every pause of the primary becomes a failover |
| A majority of log nodes has lost the heartbeat connection | The first plan. A firewall or proxy that resets connections would depose a healthy primary. It would also break the simulation's check that two leases never overlap, which is worth keeping |
| **That, and the candidate finds the holder's port closed** | Chosen. It costs one connection attempt. If it errs, read confirmation still prevents a stale result |

A restarted primary needs no probe: its own name in the log nodes' answer means an earlier process. A primary with
`disable_read_confirmation` marks its lease as irrevocable.

## Other waits on the same path

- A round of pre-votes waited 250 ms for a silent log node. It now waits 50 ms once a majority has reported a working primary. Other
  rounds keep the full timeout, because a slow restarted log node needs its start token in the candidate's report.
- The check that no page server is ahead of the log waited 250 ms for a silent page server. It detects log nodes that have lost records.
  Those have restarted, and do not vote for a whole lease. So it waits only 25 ms if a majority had one primary's lease and commit
  less than half a lease ago. The lease alone would not do: a candidate sends heartbeats before it runs this check. Skipping
  it altogether failed `NoTermStartsWhileAPageServerIsAheadOfTheLog`.
- The first record of a term took the last heartbeat's time plus 250 ms, in case the old primary had run on. After a fast election that
  is in the future, and looks like a clock that was set back. Voters now report the heartbeat's age, which bounds the margin.

## Result

The longest time without a commit, in ms, for eight clients on the gateway, on 32 cores under a load average of 60 to 80. All runs of one version preceded the other's.

| Event | 0.3.0 | Now |
| --- | --- | --- |
| `kill -9` | 1,075; 1,052; 983 | 196; 76; 65 |
| `SIGSTOP` | 1,606; 1,209; 1,263 | 1,051; 1,050; 1,098 |
| Switchover | | 55; 27; 38 |

The second row gains from the gateway, which now follows the term instead of waiting for a probe of the old primary to time out.

## A planned change

`ReleaseLease` ends the lease explicitly, after the primary has stopped using it, so it is safe without read confirmation too. For half a
lease only the named successor gets pre-votes. If it dies just then, any candidate wins after that time.
