# Interrupting planning could end the scan worker

**Suspected by** the model that wrote [the planning guard](scan-resources.md), which threw from `operator new`. About 8,800
timeouts, and throws at about 6,300 distinct stacks of valid queries, had not shown it.

**Cause.** When planning fails, DuckDB rolls back its transaction. `DuckTransactionManager::RemoveTransaction` is `noexcept` and
allocates. If the guard's check fell on that allocation while a cancel request was pending, the process terminated. The earlier
experiments had only queries that plan without an error. A unit test that shifts the check by one step at a time reproduced it;
it was not seen in a running worker.

**Fix.** `operator new` no longer throws for the guard. The checks are in the binder, the translator, and 22 functions of DuckDB that
parse, copy, create or visit plan nodes. The library's disassembly shows no direct call path to them from a destructor.

**Failed attempt.** The first list lacked the copying of parse trees. 30 nested `WITH` clauses then took the worker's memory
without a bound. With the final list, each of 24 oversized query shapes ended within 0.5 s of CPU time after a cancel request, or by
itself.

**Cost.** A new release of DuckDB needs the list checked again.

**Test.** `tests/unit/scan/planning_guard_test.cc`; `test_planning_ends_at_its_memory_limit` covers the failed attempt.
