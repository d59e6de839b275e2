# Loads repeated sequence values beside ALTER SEQUENCE

Found by model testers of loads and of the log.

**Causes.** A load reserved values without the sequence's lock, so an uncommitted `RESTART` overwrote the reservation.
It also spaced its values by the increment in its cached catalog.

**Fix.** The primary takes the lock of `nextval`, and returns the increment that it used. It refuses instead of waiting,
and the load asks again, because a request that timed out would otherwise still reserve values.

**Test.** `test_load_waits_for_sequence_change_and_uses_its_increment`.
