# Each session kept its own compiled functions

**Found** by a model tester of limits. Each idle connection that had called 20 functions of 2 KB kept 5 MiB, and 570 of them took 3 GiB.

**Cause.** The parse trees and plans of a function were cached in the session, up to 256 functions, without a charge.

**Fix.** The sessions of an event loop share them in a cache that is bounded by bytes. Its key has the search path and the time zone, because sessions that differ in those would replace each other's plans.
A session refers to a function only until its next reply, and is charged until then for what it has compiled or planned. The tester's 250 connections now leave the primary at 318 MiB.

| Option, all reasoned only | Verdict |
| --- | --- |
| Charge the cache of each session | A pool of 60 connections would fill the default budget |
| Share through weak pointers, while sessions keep their references | No session could be charged for a function once the first had ended |
| One cache for the process | Each statement of a function would change reference counts that all cores share |
| A cache for each event loop | Chosen |

**Cost.** A function is compiled again when it has been evicted, and for each request if it exceeds a quarter of its loop's share. A session with a temporary schema has its own search path, and so shares nothing.

**Test.** `test_compiled_functions_count_against_the_memory_budget`, which now also requires every call to succeed.
