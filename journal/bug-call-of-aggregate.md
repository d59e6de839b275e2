# CALL of an aggregate crashed the primary

**Found** by a model tester of SQL, in PostgreSQL's regression files. `CALL sum(1)` ended the primary, for any role.

**Cause.** When a built-in overload wins, `bind_routine_call()` passed it to `make_resolved_call()` without the checks of an ordinary call. That folded the aggregate
as a scalar function, which it has no code for. `CALL` always takes this path, and so does any call whose name a user's function has too.

**Fix.** `CALL` of a built-in function is `42809` before anything is folded, and `make_resolved_call()` refuses aggregates. The path skipped two more checks, which were read
in the code: the functions behind SQL syntax, such as `"ARRAY ELEMENT"`, trust their argument types, and are no longer candidates; and `nextval`, `currval` and `setval` expect
the id of a sequence, so they are `0A000` where they win over a user's function of the same name.

**Cost.** That refusal. **Test.** The lines of `tests/sql/routines.sql` from `CALL sum(1)` on.
