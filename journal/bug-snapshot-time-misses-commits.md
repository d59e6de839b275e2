# A scan at a time missed earlier commits

**Found by** a model tester of the documented exceptions.

**Effect.** The same `sidedb.snapshot_time` returned fewer rows after a truncation of the log and a restart, or after minutes of commits.

**Cause.** Log nodes thin their times to one interval for each second. `resolve_time()` took the lower bound of a time inside an interval.

**Fix.** Such a time gives `22023`, as it does for `--since`. A whole second has a known position. Keeping the time of each commit for 48 hours would
need memory in proportion to the commits.

**Cost.** An old time with a fraction of a second is refused if that second has commits on both sides of it, of any table.

**Test.** `test_scan_at_an_ambiguous_time_is_refused` in `tests/cluster/test_revert_order.py`.
