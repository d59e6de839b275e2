# A load stored a value that was cut off

**Found by** a model tester of the manual's caveats.

**How it showed.** A file that ended in `500,12` instead of `500,12500` replaced a table: 500 rows were gone and a price was 12, with exit code 0.
An upsert from a pipe stored such a value, and a `delete` load would have deleted row 2 instead of row 25.

**Cause.** [The first fix](bug-load-failed-extract.md) required a last line terminator only of pipes under `replace-table`.

The same bytes are a valid file without a last newline, which RFC 4180 allows and which editors and spreadsheets write. So every rule refuses
valid files or loads damaged ones.

| Option | Verdict |
| --- | --- |
| Refuse every such input | The first load of a typed file fails, although it can destroy nothing |
| Refuse if the size is a multiple of 4,096 | A guess. Many writers flush at other sizes |
| Decide by the last column's type | Integers, decimals and text, the usual types, stay ambiguous |
| A new option that accepts the file | `--expect-rows` already states that the input is whole, and also detects a cut at a line's end |
| **Refuse a pipe, and a file whose load can overwrite or delete rows** | Chosen. Programs end their lines, and those loads lose stored values |

**Fix.** `measure_text()` records the missing terminator, so the check also covers decoded files, S3 objects and files on the loaders. JSON Lines
and Parquet show a cut by themselves. A file that only adds rows is loaded with a notice.

**Cost.** A job that replaces or updates rows from files without a last newline must add one, or pass `--expect-rows`.

**Limit.** The added rows of a cut file still have the partial value, and so has a file that is cut in the last of its expected rows.

**Test.** `tests/cluster/test_truncated_input.py`.
