# Loads refused valid input

Found by model testers of loads and of migration.
Each of these exited with 1.

| Input | Cause | Now |
| --- | --- | --- |
| A header that starts with `PARENT_ID` | Four letters counted as Parquet's signature | Binary data must follow them |
| A late JSON key that is ignored, or in another case | Late keys were compared exactly | They are compared as early ones are |
| Parquet or JSON numbers with `--decimal-comma` | The option applied to typed values | It applies to text only |
| A Parquet column of the null type, into `interval` | It counted as numbers | It is exempt |
| `--input='"a=b"=FILE'` | The first `=` ended the name | Quotes are respected |
| The export of a table without columns | Its blank header was skipped | Such a file has one unnamed field |
| A CHECK with `to_date` or `to_json` | The list of functions that need no session was incomplete | It has the conversions |

**Test:** `tests/cluster/test_load_options.py`, and the null type in `tests/cluster/test_load_parquet.py`.
