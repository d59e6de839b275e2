# PL/pgSQL converted the fields of the rows that it returned

**Found** by a model tester of functions. `RETURN QUERY SELECT 1.5` gave 2 for an integer column, where PostgreSQL gives `42804`.

**Cause.** All results went through the assignment casts that only a scalar result and an SQL function get.

**Fix.** `RETURN QUERY` needs the same types and modifiers, even without rows. `RETURN` and `RETURN NEXT` of a row need the same types; a record value has lost its modifiers, so those are still applied.

**Test.** `tests/sql/changed_definitions.sql`.
