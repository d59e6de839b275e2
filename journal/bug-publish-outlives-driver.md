# A load was published seconds after its command was killed

**Found by.** A model tester that checked a record of requests. Release 0.2.0 does the same.

**Symptom.** A publish waited for a lock, and its command got SIGKILL. The lock was released 5 s later, and the load was published, whole.
A second run under another label then doubled the rows of a table without a primary key.

**Cause.** The primary pursued a request until `publish_timeout_ms`, whether or not its connection was open. That broke the promise that a crashed
load leaves nothing visible.

**Fix.** An RPC handler can ask whether its connection has closed. A publish asks while it waits, and again just before its append. The load stays
sealed, so a second run can resume it.

**Limits.** No design excludes a publish after the command's death: it can die while its last message is in transit, or the primary can append before
it sees the closed connection. A machine that loses power closes none, so its request still lasts for `publish_timeout_ms`. The guarantees therefore
require a retry under the same label. A heartbeat from the driver was rejected by reasoning: a window of seconds would remain, and a driver that gets little CPU
would repeat the cache warmup of each attempt.

**Test.** `test_a_pending_publish_ends_with_its_driver`.
