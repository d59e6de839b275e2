# Three wrong loads that only a notice or the manual excused

Earlier fixes had left each of these as a documented limit. A nightly job reads neither notices nor manuals, so each is now refused.

| Input | Result before | Now |
| --- | --- | --- |
| `--on-workers` with a [missing volume or loader](bug-missing-import-directory.md) | Except in `replace-table`, a part of the input was published, and its label then refused the whole | Fails in every mode |
| `table/*.parquet` in a [Delta Lake or Iceberg table](bug-load-table-subdirectory.md) | Removed rows were loaded | Refused |
| `--date-format '%F %H:%M PM'` | 01:04 PM was stored as 01:04 | Refused |

**Table formats.** Refusing only wildcards would miss the usual case, because the shell expands an unquoted `*` into names. So named files are refused too,
and `--current-table-files` states that the names come from the table's metadata. Loaders now also look for that metadata above their import directories,
since one may be a partition of a table.

**Date formats.** `strptime()` ignores all literal text, so the same mistake dropped `23:59:59`, `.999`, `BC` and the century of `19%y`. Applying such text
would need a second parser for formats. A value is instead refused if the text would change it. So `13:04 PM`, the `12:00:00 AM` that .NET appends to
dates, and any time for a `date` column still load.

**Limits.** AM and PM are recognized in English, Spanish, Chinese, Japanese and Korean. A literal with only zeros is taken for what the format leaves
out anyway.

**Tests.** In `tests/cluster/test_load_options.py`: the `literal_*`, `delta_*` and `iceberg_*` cases, and `test_a_load_fails_if_*`. Three tests that asserted the
old behaviour now assert the refusal and an unchanged table.
