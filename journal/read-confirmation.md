# Confirming reads without a clock

## Problem

The primary answered reads under a lease on `CLOCK_MONOTONIC`, which stops during a suspend. After a suspend and a
failover, the old primary returned a stale row. `CLOCK_BOOTTIME` counts a suspend, and the runtime now uses it for all
leases and timers. But the clocks of a frozen virtual machine may all stop, so no lease covers that.

## Design

A reply waits until a majority of log nodes has answered, in the primary's term, a request that was sent after the
statement began.

- If the reply waits for a record that has not been sent yet, that record's commit is the proof. So writes pay nothing.
- Otherwise the reply joins the next round. If entries are waiting to be sent, the round is their append. If not, it is an
  empty append, which the log nodes answer without a sync; at most one such round is in flight.
- A statement is confirmed once, not for each part of a large result. `BEGIN` and `Parse` read nothing and are not.
- A transaction that holds row locks is confirmed when it ends, because a round trip per statement would prolong its locks.
