# An index or generated column refused text || integer

**Found** by a model tester, and listed as open since. `GENERATED ALWAYS AS (id || ' s')` gave `42P17`.

**Cause.** The operator for text and another type was stable for all types. It is declared so in PostgreSQL too, but
PostgreSQL inlines it before the check, so the cast of the operand decides.

**Fix.** A call is immutable if its operands are strings, integers, `numeric`, `boolean`, `uuid`, JSON, network
addresses or `time`. Loaders ask for the volatility of the call instead of the function. Floats stay refused, unlike in
PostgreSQL, because their text depends on `extra_float_digits`.

**Cost.** None.

**Test.** `tests/sql/concatenated_definitions.sql`, and `test_load_computes_a_concatenation_with_an_integer`.
