# `pg_dump` failed for a table of over 100,000 rows

**Found by** a model tester of earlier reports. The primary gave `54000`, and the scan endpoint cannot read sequences.

**Cause.** An offloaded query returns its result in one message, within the row budget.

| Option | Verdict |
| --- | --- |
| No budget for `COPY TO` | The primary would read whole tables through its cache, at the priority of transactions |
| Read sequences on the scan endpoint | The manual names the primary, and so do users' scripts |
| **A worker streams the result** | Chosen. The reads are bulk work, and the primary holds 256 KiB at a time |

**Fix.** The primary withholds the first rows of a `COPY TO` as before. At the budget or at 8 MiB it discards them, and fetches the result from a worker in parts. If no worker can
run the query, it continues by itself within the budget.

**Cost.** The primary still decodes and encodes each row. A `COPY TO` of over 8 MiB is now slowed like a scan, and gets `40001` if its worker fails. The cursor of
`pg_dump --inserts` keeps its budget.

**Tests.** `tests/cluster/test_large_copy_out.py` and `test_dump_has_all_rows_of_a_table_beyond_the_row_budget`.
