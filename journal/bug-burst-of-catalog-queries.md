# A burst of catalog queries exhausted the primary's memory

**Found** by a model tester of limits. 1,000 concurrent reads of `information_schema.columns` took 2.5 GiB. After the [limit on threads](bug-thread-for-each-connection.md) they still took 1,009 MiB, and 655 failed with `53200`.

**Cause.** Each statement buffers rows for all relations, about 1 MiB even in an empty database. The statements took turns on their loops, so all were half done at once. Each also built its own list of the relations, without a charge.

**Fix.** Four such statements run on each event loop, and the others wait in order. Statements share the list of one catalog version. All 1,000 now succeed, with a peak of 323 MiB.

A statement keeps its permit for at most 0.5 s. Otherwise four open cursors, or four statements that wait for a lock, would stop all catalog queries. The statements of a function need no permit, because
their caller may hold one. Both exceptions remain under the memory budget.

| Option, reasoned only | Verdict |
| --- | --- |
| Only share the list, as the tester suggested | The buffered rows are the larger part |
| Filter the rows before they are buffered | It helps only queries that name one table |
| Wait while the session memory is high | A statement has a small part of its memory when the next is admitted |

**Cost.** Behind many slow catalog queries, a further one waits: each loop admits at least 8 a second.

**Test.** `test_burst_of_catalog_queries_succeeds`.
