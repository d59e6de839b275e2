# An assignment to a subscript in PL/pgSQL gave a misleading error

**Found** by a model tester, and listed as open since. `document['key'] := '1'` on a `jsonb` variable gave `22P02` for
the subscript, which `WHEN OTHERS` caught.

**Cause.** The subscripts were converted to integers before the variable's type was checked.

**Fix.** The type is checked first. `jsonb` gives `0A000`, as in `UPDATE`, and a type without subscripts gives `42804`,
as in PostgreSQL.

**Cost.** One more read of the variable for each such assignment.

**Test.** `test_assignment_to_a_jsonb_subscript_is_named_as_unsupported`, and the end of `tests/sql/routines.sql`.
