# `24:00:00` became an invalid Parquet time

**Found by** a model reviewer of the export code. PyArrow read the value as `00:00:00`.

**Cause.** PostgreSQL's `time` includes the end of the day, and Parquet's does not. The writer checked only the range of timestamps.

**Fix.** The export fails and names the column, as for a `NaN` decimal. CSV and a cast to text keep the value.

**Test.** `test_end_of_day_is_not_exported_as_an_invalid_parquet_time`.
