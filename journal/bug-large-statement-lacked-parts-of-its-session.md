# Workers and loaders lacked parts of a large statement's session

Model testers of clients, of large writes and of the documented exceptions found these:

| Symptom | Cause | Fix |
| --- | --- | --- |
| `CREATE TABLE AS` in a `SECURITY DEFINER` function ran as the caller | The session's description had no definer role | It has the role's id |
| `DEFAULT now()` was seconds after the statement's `now()` | Loaders used the load's begin | `LoadStatement` has both times |
| Defaults ignored `IntervalStyle` and `extra_float_digits` | Loaders got only the time zone | `LoadStatement` has both formats |
| A prepared `INSERT ... SELECT '2020-01-01'` took the time zone of its execution | In the worker's subquery the literal was text | The primary sends the constant that it has bound |

`CHECK` constraints had the same gaps as defaults, on loaders and in the primary's recheck of changed rows. That is why the defaults were not moved
into the worker's query, which would have fixed only them.

Two wrong guesses. The first fix of the literal looked only for constants, but the statement cache had turned the literal into a parameter. And the first test of the definer role passed without the fix. Its caller had used `SET ROLE`, and the primary then sent the
current user's name as the parameter `role`, which a superuser's session may select.

Cost: appended fields of `BeginLoad` and of the loaders' requests.

Test: `transaction_times`, `output_formats`, `prepared_literals` and `test_workers_have_the_role_of_a_definer_function` in
`tests/cluster/test_large_statement_results.py`.
