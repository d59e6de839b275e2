# A zoned Parquet midnight became the previous day

**Found by.** A model tester of an analyst's work.

**Cause.** An instant was printed in UTC, and the input function of `date` drops the time. So a midnight of Europe/Berlin lost a day.

**Fix.** A `date` column gets the day in the zone of the file's Arrow schema. If that zone is unknown, the load fails.

**Failed attempt.** A model tester of the fix showed that it gave Java's `GMT+08:00` the sign of POSIX.

**Rejected.** Applying `--time-zone`, which would move the UTC midnights that were read correctly. A file without an Arrow schema gives the day in UTC.

**Test.** The zoned `date` cases of `test_conversions` in `tests/cluster/test_load_parquet.py`.

**Later mistake.** Reading Java's `GMT+08:00` also reversed the POSIX zone `JST-9` and refused `NZ-CHAT`, as a model tester of that fix found. Only
`GMT`, `UTC` and `UT` may now precede such an offset.
Other spellings, such as `utc+8`, get the POSIX sign, as in PostgreSQL's `AT TIME ZONE`.
