# Polymorphic parameters had other types than in PostgreSQL

**Found** by a model that read the differences in PostgreSQL's regression file `polymorphism.sql`. There they looked harmless: one call succeeded that should fail, and five failed that should succeed.
Other inputs of that kind gave wrong values. `f(a anycompatible, b anycompatible = 2.0)`, which returns `a / b`, gave 4 for `f(7)` instead of 3.5.

**Cause.** Overload resolution was written for built-in functions, none of which has a default or mixes `anyelement` with `anycompatible`. So it deduced one element type for a call, from the given arguments only.

**Fix.** Each of the two families has its own element type, and defaults are appended to the arguments before the types are resolved. `VARIADIC anycompatiblearray` works too.

**Test.** `tests/sql/routine_signatures.sql`.
