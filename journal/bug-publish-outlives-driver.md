# A load was published seconds after its command was killed

**Found by.** A model tester that checked a record of requests. Release 0.2.0 does the same.

**Symptom.** A publish waited for a lock, and its command got SIGKILL. The lock was released 5 s later, and the load was published, whole.
A second run under another label then doubled the rows of a table without a primary key.

**Cause.** The primary pursues a request until `publish_timeout_ms`, whether or not its connection is open.

**Still open.** No design excludes a publish after the command's death: the command can die while its last message is in transit. So the
guarantees require a retry under the same label. Only the window could be shortened, which was not tried:

| Option | Why not |
| --- | --- |
| Ending the attempt when the connection closes | RPC handlers do not know their connection, and a machine that loses power closes none |
| A heartbeat from the driver to the primary | A window of seconds remains, and a driver that gets little CPU would repeat the cache warmup of each attempt |

**Test.** `test_a_pending_publish_ends_with_its_driver` is expected to fail.
