# A restored view called another overload

**Found by** a model tester of earlier reports.

**How it showed.** A view passed an integer to `compute_fee(numeric)`, and `compute_fee(int)` was created later. After a dump and restore, the view returned 12 instead of 12.5.

**Cause.** The stored text names the function by OID, and the printed text only by name, without the implicit casts. So did a trigger's `WHEN`, and each default or check that
the expression printer does not normalize, such as one with `CASE`.

**Fix.** If another function has the same name, each argument is printed with a cast to its parameter's type, and variadic ones as `VARIADIC ARRAY[...]`. That needs only
tokens. Casting only the arguments of another type would match PostgreSQL's text, but needs a hook in the binder.

**Test.** The schema `overloads` in `tests/cluster/test_dump_dependencies.py`.
