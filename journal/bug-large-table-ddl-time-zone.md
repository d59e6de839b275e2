# DDL on a large table ignored the session's time zone

Found by model testers of transactions and of SQL values. A scan worker validated a `CHECK` in UTC, so violating rows
passed. A type change to or from `timestamptz` failed with `54000` outside UTC.

**Cause and fix.** The requests to scan workers and loaders had no settings. They now carry the time zone, and a check
also `extra_float_digits`. A check that calls `current_setting` is validated on the primary. So is one whose stored
literals, which are in UTC, would mean something else in the session's zone.

**Tests.** `test_check_is_validated_with_session_settings` and `test_loaders_cast_in_session_time_zone`.
