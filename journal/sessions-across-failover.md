# Sessions that outlive the primary

## Problem

Every change of the primary closed every connection, so maintenance was an outage, followed by a storm of logins.

## Who knows the session's state

| Option | Verdict |
| --- | --- |
| The gateway records `SET` and Parse messages and replays them, as poolers do | It misses `set_config()`, and would have to imitate `SET LOCAL`, rollbacks, `DISCARD` and `PREPARE` |
| The primary hands the state over at a switchover | Nothing for a crash |
| **The primary reports each change to the gateway, in the reply stream** | Chosen. The report precedes the reply that shows the change, and an unchanged session sends nothing |

The entries are opaque to the gateway. An unnamed statement is reported only if it is still unbound at a Sync or Flush. Otherwise every
statement of a driver that does not prepare would be sent back. The new primary skips the password, since the gateway is authenticated as a node,
but requires that each role name still denotes the same role.

## Interrupted requests

This design was [replaced](session-progress.md).

The dangerous case is a client that believes itself in a block while the new session is idle: its remaining statements would each commit.
The opposite leaves a session stuck in `25P02`. So the answer depends on whether the unanswered requests contain `BEGIN`, `COMMIT` or
`ROLLBACK`, possibly through prepared statements. The gateway only keeps those bytes. The new primary has the parser and the restored
statements, and answers them without executing anything.

Cases that the first sketch missed:

- `COMMIT` in an aborted block succeeds with the tag `ROLLBACK`, which most drivers report as success. If the client has seen no error yet, it must fail.
- That block must also be reported as open, not as failed, until then. Otherwise an empty query and a second failover made its `COMMIT` succeed.
- A client that has sent Flush and got all its answers is not waiting. An error sent then can be ignored, so it is kept for the next message.
- In a pipeline, the `COMMIT` of a later request may have committed an earlier one, so both get `08007`.
- A Sync during `COPY FROM STDIN` gets no ReadyForQuery. The primary tells the gateway, whose count would otherwise be off by one for good.

## Cost

At 3,000 pipelines/s on 200 sessions the gateway used 80 us of CPU for each, against 46 us in 0.3.0. That is one run each on a busy machine, and the new one had four loops and three
switchovers, in which no transaction failed. How much is due to the tracking, and how much to more wakeups, is not known.

## Switchover

Each transaction and login holds a permit of the `TransactionGate`, at the cost of two atomic operations. The gate closes when there is none.
A session without a permit then ends with `57P03`, which promises that nothing was executed since its last ReadyForQuery, so the gateway resends its requests.
Delaying new transactions again and again until a long one ends would raise the p99 for the whole grace period. So permits have two generations, and the primary first waits for the older one.
