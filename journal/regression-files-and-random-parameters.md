# Searching for further crashes from plain SQL

PostgreSQL's regression files had triggered two crashes, and the random queries had missed a third because they had no parameter. A model repeated and extended both checks.

| Check | Size | Found |
| --- | --- | --- |
| The comparison with PostgreSQL 17.10, on 231 files of the branch's tip and 13 of PL/pgSQL | 47,855 statements on the primary, 18,650 on the scan endpoint | No crash. `XX000` from a view over a table function after a column change |
| 53 of those files on SideDB alone. Each statement also ran with a row budget of 1, and mutated: a literal became a NULL, a parameter, an aggregate or the like, or one name another | About 135,000 statements on the primary, counting `BEGIN` and `ROLLBACK`; 9,000 with that budget; 11,600 scans | [One crash](bug-table-function-without-arguments.md), in an unmutated statement |
| Random statements with parameters, NULLs, functions, an enum and triggers | 15 seeds, without a function in `FROM` | [Two wrong errors](bug-types-of-odd-parameters.md) |

**The runner itself was broken.** It connected to a database that nobody had created, failed on a column of a user's type, and raised an exception after a lost connection.

**The lost connection of `privileges.sql` was no bug.** The file calls `pg_terminate_backend()` on all sessions in a function whose owner it changes to a predefined role. That change did not take effect, so
the function ran as a superuser and ended its own session, on PostgreSQL as well. The runner now skips such statements.

**The tip of the branch was the wrong input.** It tests defects that 17.10 still has. PostgreSQL lost its connection in three files, which ended them, and many statements with the verdict `wrong` have
its `XX000` as the expected result.

**The comparison still reports 558 `wrong` results on the primary.** 377 are in one file, whose function parses the text of `EXPLAIN`. Most of the others that were read are plans, sizes, the text of definitions, or
definitions of functions, procedures and triggers that PostgreSQL refuses and SideDB accepts. They have no exclusions yet, so the runner exits with 1.

**The random statements** are `tests/sql/test_random_parameters.py`. Each of its two default seeds crashes the worker without the fix of the sum, and seed 0 without that of the table function. Half of the
queries call no user's function, because one call moves a whole scan from DuckDB to the row executor. PostgreSQL reports the type modifier of an inlined function's argument, so those are not compared.

After the fixes, the four files that had ended early and two files of joins and subqueries ran again in their versions of 17.10: no crash and no lost connection.
