# A scan COPY loaded another table than the one that it had checked

Found by a model tester of loads.
`COPY payroll.salaries` filled the table `public."payroll.salaries"` of another role. After a swap of two names during the
stream, a `COPY` replaced a table on which its role had no privilege.

**Cause.** The session resolved the table and checked the privileges, but passed only its name to the driver, which resolved it again
after the stream, and first as an exact name in `public`.

**Fix.** The session passes the resolved table. `sidedb load` resolves its names before it reads a pipe. DDL on the table since then
aborts the load, as it aborts an open one. On the command line, a name that denotes two tables is refused.

**Test:** `test_a_rename_during_a_stream_aborts_the_load` and the next one in `tests/cluster/test_load_context.py`.
