# Parquet types

Code: `src/bulk_load/formats/parquet`, `src/duckdb_adapter/parquet_reader.cc`.

DuckDB read the file and cast each value to text. Against PyArrow as a second reader, that published wrong values:

| Input | Published |
| --- | --- |
| `DECIMAL(40,2)` 7.25 | 522417556774977540; decimals beyond 38 digits pass through a double |
| Binary values in a list or struct | DuckDB's escaped text, read again as `bytea` input |
| A duration of 90,000 ms | A plain 90000, which an `interval` takes for seconds |
| `INT96` with `--time-zone` | A local time, though Spark writes instants |
| Nanoseconds in UTC | Truncated, where the same text is rounded |
| A page with a wrong CRC | The damaged value |

| Option | |
| --- | --- |
| Arrow's libparquet | The conda-forge build loads 130 shared libraries of 135 MB, cloud SDKs among them. Loading them took 45 ms, which each `sidedb` command would pay |
| DuckDB, with a list of refused types | Wide decimals and the nanoseconds of `INT96` are lost before any SQL sees them, and each upgrade can add a conversion |
| A whole reader of our own | Nine encodings and six codecs that DuckDB decodes correctly |
| DuckDB under a rewritten footer (chosen) | About 1,000 lines, and no new dependency |

DuckDB gets a footer without logical types, with generated names, with `INT96` as 12 bytes, and with only the task's row
groups. So it returns stored integers and bytes, nested as in the schema, and our code gives them their meaning. A type
that we do not list is refused, instead of being converted somehow. The row groups in the footer also replace a filter
on `file_row_number`, which failed for a file with a column of that name.

The footer is read without libthrift, because only a few fields are needed and the rest must be copied unchanged.

A file is decoded after it is bound to its table, so the text can depend on the column's type. A `FLOAT` is widened for
a `double precision` column and keeps its short digits for a `numeric`; a list becomes an array literal without passing
through JSON, which has neither NaN nor bytes; and a column that is not loaded is not decoded.

Early days of a legacy calendar are refused, not rebased. An exact rebase of a timestamp needs the time zone tables of
the JVM that wrote it.
