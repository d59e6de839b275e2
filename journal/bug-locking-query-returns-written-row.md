# FOR UPDATE returned a row that its select list had written

**Found** by a model tester of functions. PostgreSQL omits that row.

**Cause.** PostgreSQL computes the select list first, and its lock then skips a row that a later command has written. Here the lock comes first.

**Fix.** A filter after the select list omits such a row, only in a locking query with a volatile output and a routine. Computing the list first would call functions for rows that `SKIP LOCKED` or a recheck then drops.

**Test.** `test_locking_query_omits_a_row_that_its_select_list_writes`.
