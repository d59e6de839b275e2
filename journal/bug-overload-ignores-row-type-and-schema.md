# Overload resolution ignored row types and the order of schemas

**Found** by a model tester of functions and triggers. `f(r a)` accepted a row of table `b`, and with `f(a)` and `f(b)` every call was ambiguous. `f(int)` of a later
schema won over `f(VARIADIC int[])` of an earlier one.

**Cause.** All row types are `record` to the resolution. A function hid those of later schemas by its declared types, before the call was matched.

**Fix.** A candidate is dropped if an argument is a row of another relation. All schemas give candidates, and among those with equal argument types the earliest schema
wins.

**Cost.** None.

**Test.** The overloads for row types and in several schemas in `tests/sql/routines.sql`.
