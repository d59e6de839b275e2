# Offloaded statements took all of the primary's descriptors

**Found** by a model tester of limits. With 1,024 open files, 300 slow offloaded queries made the primary close every new connection, cancel requests and `sidedb status` included.

**Cause.** Each statement opened one connection for its request and one for its health check, because closing the first was how the primary canceled it. A listing of sessions, and each login under a
`CONNECTION LIMIT`, also opened a connection to every endpoint.

**Fix.** The statements of an event loop share one connection and one health check for each worker, which close when the last statement ends. `EndOffloadedStatement` ends one statement. Listings and logins
share their connections in the same way.

| Option, all reasoned only | Verdict |
| --- | --- |
| Admit a fixed number of offloaded statements | An idle transaction with a prepared load would keep the others waiting |
| Cancellation of single calls in the RPC layer | A stream and a load outlive their first call |
| One connection for the whole process | Results of many megabytes would pass through one loop, and be copied between threads |
| One connection for each loop and worker | Chosen |

A request waits while the shared send queue is full, so that the uncommitted rows of one session do not fail another's statement. After a worker's failure, new statements get a new connection, which frees the unanswered calls.

**Cost.** A small result can wait behind a large one from the same worker. Each statement sends one more message if its connection stays open.

**Test.** `test_offloaded_statements_share_descriptors`, which also cancels all but one of the statements.
