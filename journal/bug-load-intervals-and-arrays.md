# Loads misread JSON intervals and decimal commas in arrays, and refused two writers

Found by model testers of loads and of migration.

| Input | Effect | Now |
| --- | --- | --- |
| A JSON number for an `interval` | It was read as seconds, but pandas writes milliseconds | It is refused, also in an array, as a number of Parquet is. No release documented a unit |
| `{1.500}` with `--decimal-comma` | The option skipped arrays, so this was 1.5, and `{"1,5"}` was refused | Elements are read as single values are. The numbers of JSON and Parquet keep their value |
| `"-PT3600S"`, which Polars writes to JSON | Refused, as PostgreSQL refuses it | Accepted in JSON Lines. `COPY` and SQL still follow PostgreSQL |
| fastparquet's LZ4 | Refused: it writes the pages of `LZ4_RAW` under the name of Hadoop's codec, which DuckDB lacks | The footer that DuckDB reads names `LZ4_RAW` |

**Cost.** A file whose JSON numbers meant seconds needs strings instead, such as `"90"`. With `--decimal-comma`, an array literal can no
longer have decimal points.

**Tests.** `tests/cluster/test_load_options.py`, `test_the_lz4_pages_of_fastparquet_have_no_frames`.
