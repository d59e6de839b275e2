# What a client has seen when its primary is lost

## Problem

The next primary must know which requests have their replies. The gateway [inferred that](sessions-across-failover.md) from both
streams, and the next primary built the missing replies by itself. Both imitated the message loop, and
[both were wrong](bug-gateway-miscounts-requests.md). The options below were compared on paper; only the chosen ones were built.

## Who tracks the progress

| Option | Verdict |
| --- | --- |
| The primary tells the gateway of each skipped Query, as it did for a Sync during `COPY` | A third special case, and the next one would again repeat a write |
| An input offset with each ReadyForQuery | The gateway would still count completions and errors within a request. A connection that breaks between a state report and its reply leaves a state that the client has not seen |
| A report before each completion | Exact, but three or four more messages for each statement |
| **A report at the end of each write, and the gateway holds replies until their report** | Chosen. State, replies and offset change together. The gateway only splits messages, and looks at FATAL errors and Terminate |

A write is about 64 KiB, so holding it adds no round trip. Beyond 1 MiB the gateway forwards it anyway, and cannot resume until the next
report. The `ParameterStatus` with which the primary probes a waiting client has no report and passes at once.

## Who answers the interrupted requests

The gateway sends the input again from the reported offset, and names the offset up to which a primary may have executed it. The new
primary processes those messages in its ordinary loop, and a statement that is not repeatable fails instead of running. So skipping,
the number of ReadyForQuery messages and prepared statements behave as after any error. Every error in that range becomes `40001` or `08007`,
since a Parse may fail only because the old primary has committed.

A first pass over the statements decides between the two codes. It also gives the block's state after each failed or skipped statement.
PostgreSQL would leave `BEGIN; INSERT ...; COMMIT` in a failed block after an error in the middle. The manual asks for no `ROLLBACK`
after `08007`, so the block ends, as the client has asked.

## Cost

An interrupted batch that binds one unnamed statement many times gets `08007` instead of `40001` if it has had some of its replies,
because that statement's text is before the offset.
