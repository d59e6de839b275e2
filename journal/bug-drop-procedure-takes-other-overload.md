# DROP PROCEDURE could drop another overload

**Found** by a model, in PostgreSQL's regression file `create_procedure.sql`. With `p(OUT int, int, int)` and `p(int, int, int)`, `DROP PROCEDURE p(int, int, int)` dropped the second, where PostgreSQL calls the name ambiguous.
With only the first, it failed.

**Cause.** A signature was compared only with input parameters. The SQL standard lists a procedure's `OUT` parameters too, and PostgreSQL accepts both forms.

**Fix.** `resolve_routine_name()` tries both, for every statement that names a routine. A name without arguments now considers only routines of the statement's kind.

**Test.** `tests/sql/routine_signatures.sql`.
