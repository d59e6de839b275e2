# A loader that reached no page server failed small loads

**Found by** a model tester of the speed code under faults.

**Effect.** With one of four loaders cut off from the page servers, but not from the driver, 4 of 16 small loads exited with 75 after a minute. Large loads succeeded, because their
last tasks get spare attempts.

**Cause.** A failed upload was taken for a failure of the page servers, so each round gave the task to the same loader.

**Fix.** A partition remembers the hosts whose uploads have failed, and returns to them only after the others have failed too. The 16 loads then took 3 s. Marking the loader
as failed would have been shorter, but an outage of the page servers would then discard the running tasks of all loaders.

**Test.** `test_loads_and_queries_succeed_beside_workers_that_reach_no_page_server`.
