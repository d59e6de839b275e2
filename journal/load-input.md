# Input formats of loads

Code: `src/bulk_load/formats`, `src/bulk_load/input`, `src/duckdb_adapter/parquet_reader.cc`.

## Which readers

The linked DuckDB 1.4.3 has readers for Parquet, JSON, gzip and zstd, and the plan was to use all four. Three of them
lose data without an error:

| Input | DuckDB's result | Used instead |
| --- | --- | --- |
| The first half of a gzip file of 200,000 records | 102,507 rows | zlib-ng |
| A gzip file with one digit changed, so that its CRC fails | The changed value | zlib-ng |
| The first half of a zstd file of 200,000 records | 97,310 rows | libzstd |
| JSON `12345678901234567890.123456789` and `1.50`, read as VARCHAR | `1.2345678901234567e+19` and `1.5` | simdjson, which returns a number's text |

With `--mode replace-table`, an interrupted download would have deleted half a table. DuckDB decodes only the pages
of Parquet: see [Parquet types](parquet-types.md).

## Decoding to temporary files

Sampling, parallel map tasks and their retries all read at arbitrary offsets.

| Option | |
| --- | --- |
| Cut a stream into map tasks as it arrives | The partitions would come from its first rows, which is wrong for sorted input, and a lost task could not be repeated |
| Send Parquet row groups to the loaders | A row group can be many times a task's memory |
| Decode to a nameless file, then use the path of plain text (chosen) | It needs disk space, and decoding does not overlap parsing |

Parquet is decoded to COPY's text format, so a line number is a row number, and its values meet the same input functions
as those of every other format.

Plain CSV is still read in place, now with a delimiter and a null text that are variables. In 12 alternating loads of
1 million rows on a busy machine, the loaders' task threads took 1.4% more samples than before these formats existed, and
the median CPU of a load was 7.06 s against 6.85 s (ranges 5.7-12.3 and 5.8-10.7). The newer build also had other changes.

## Spellings

126 variants of a CSV and a JSON Lines file were loaded: other encodings, line ends, delimiters, headers, dates and
numbers. None was misread silently, but three ordinary forms had no option: an extra column, quotes around every field,
and a space after each delimiter. The last failed only because the sample had a `varchar(5)`; otherwise the tolerant
header match would have let every text value keep a leading space. It is now an error that names `--trim`.
