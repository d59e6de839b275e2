# What an operator can see and end

## Problem

`status` called every node `up` that answered it, also a log node that the primary did not use. A forgotten lock could be ended only by killing the primary.

## Node states

The command may reach a node that the primary does not, so `slow` and `disconnected` come from the primary's own probes, which failover needs anyway.
A condition must hold in five samples over a second. Otherwise each freshly started node would be `disconnected` until the next probe.

## Sessions

| Option | Verdict |
| --- | --- |
| Each session publishes its state under a lock | A lock for each statement, for a view that is rarely read |
| **The reader visits each event loop** | Chosen. A statement only copies up to 1 KiB of its text and reads the clock |

A statement asks every endpoint by RPC, its own included, so there is one path. It keeps the answer, or `pg_blocking_pids(pid)` over 1,000 sessions would ask 1,000 times.
A signal names the session's start time too, since the privilege check used a listing and process ids are reused.

## Metrics

The HTTP endpoint asks its own node for its status by RPC, so no role has code for it, and each new metric appears by itself. The price is that samples
have no type or help text. A client library such as prometheus-cpp would have needed every counter registered a second time.

Nodes keep three ports, since a fourth would collide in existing cluster files. A metrics port that is in use does not stop a node.
