# LISTEN and NOTIFY

Nothing here was timed. The options were only reasoned about.

**Not in the log.** A logged notification could reach a listener after a failover, but the listener's position would have
to survive too, and PostgreSQL's clients already expect to lose notifications with their connection. So they stay in the
primary's memory, and `LISTEN` makes a session one that the gateway does not resume. Resuming it would have hidden the gap.

**Who waits for durability.** The sender could publish after its log sync, but senders on different event loops would
then publish out of order, and a session would not get its own notification before `ReadyForQuery`. Instead it publishes
at its commit, while it still holds its locks, and the listener's write waits for the log like any reply that shows a
commit. At first, transactions without a common lock could
[swap places](bug-notifications-out-of-commit-order.md) between the append and the publish.

**A stuck listener.** PostgreSQL keeps one queue and fails the senders when it is full. Here that would fail bookings
because of one idle transaction, so each listener has its own backlog, and the one that overflows is closed.

**Cost for others.** An idle listener reads its socket in the background so that it can be woken. Other sessions pay two
virtual calls per request, and allocate nothing.
