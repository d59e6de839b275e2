# Each statement of a function had its own row budget

**Found** by a model tester of SQL. One query read 1,200,000 rows on the primary through 20 calls, although the manual promised one budget.

**Cause.** The count was in the context of each statement.

**Fix.** A `RunningStatement` continues the count of the enclosing one, and returns it.

**Cost.** A `DO` block, procedure or `COPY` with triggers whose statements together examine more than the budget now needs a higher `sidedb.statement_row_budget`.

**Test.** `test_statements_of_functions_share_the_row_budget`.
