# Workers and loaders recognized volatile functions by lists of names

A model tester that reviewed the new code found it. A large `UPDATE ... SET token = gen_random_bytes(16)` stored one token in 150,000 rows. A
condition on `uuid_generate_v4()` selected a hundredth of the rows instead of a tenth. Writing the test showed that `sidedb_current_lsn()` also ran
on a worker, and that `pg_notify()` gave `25006` on the primary.

Cause: seven lists of names said which functions are volatile, read a clock or need a session. Some were matched against the parse tree, where an
extension's alias has another name, and none had the newer functions. DuckDB evaluates the translator's routines once for constant arguments.

Fix: `Function::Flags` has these properties, and the binder records a plan's volatile functions. A volatile function is refused on workers unless it
has `kIsNodeIndependent`, so a new one is safe by default. DuckDB gets only the two random functions that it has itself; any other volatile call
runs on the worker's row executor. The lists are deleted.

Cost: a large statement with `gen_random_bytes()` runs on the row executor, on one thread. A query over the budget that calls `sidedb_current_lsn()`
or `pg_notify()` gives `54000`.

Test: the three tests of random values, volatile conditions and refused functions in `tests/cluster/test_large_statement_results.py`.
