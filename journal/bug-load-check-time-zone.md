# An update load evaluated CHECK constraints in UTC

Found by a model tester of loads.
In `Asia/Tokyo`, a load stored a row that `UPDATE` refuses, and refused one that it accepts.

**Cause.** A CHECK that also reads stored columns runs on loaders and on the primary, and neither got the load's time zone.

**Fix.** `BeginLoad` has the zone as a new last field. Older records lack it, which means UTC.

**Test:** the two tests of time zones in `tests/cluster/test_load_context.py`.
