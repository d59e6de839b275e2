# Loads stored other values than their input had

Found by model testers of loads and of the operator's tools.
Each of these exited with 0.

| Effect | Cause | Now |
| --- | --- | --- |
| Times were dropped, or seconds became a fraction | The first `--date-format` that matched a prefix applied | The longest match applies. A rest that resembles an offset or a fraction, two readings, and missing zeros in `%Y%m%d` are refused |
| Days and months of Parquet were swapped | The formats applied to the text of typed values | They apply to strings only |
| A quoted `""` became NULL with `--trim` | The quotes were forgotten before the trimming | Fields record them. JSON and Parquet strings count as quoted |
| A column in a directory's name was NULL | The search needed a slash and the exact case | Each component is compared as a header's name is, also in mode `update` |
| An ignored field was loaded | `--ignore-column` compared exactly | It compares as the header does |
| Equal JSON records got NULL or the default | Each file selected its own columns | The keys of all files of a table select them |
| With `--columns`, the first record was lost after a header without names | That header was skipped as a blank line | It is refused as ambiguous |
| Elements of JSON arrays changed, such as `1e2` and `-0.0` | The array passed through `jsonb` | It is split as it is written |

**Test:** `tests/cluster/test_load_options.py`.
