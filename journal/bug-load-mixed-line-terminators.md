# A CR in the first record merged all lines of a text file

**Symptom.** With `--format text`, a file of 1,000 lines whose first value had an unescaped CR was published as 2 rows, with exit code 0.
MySQL writes such files.

**Cause.** The first terminator is taken for that of all lines, as in PostgreSQL. PostgreSQL then refuses any other one, and so did the CSV
tokenizer. The text tokenizer kept it as data.

**Fix.** Each place that depends on that choice was checked:

| Place | Before | Now |
| --- | --- | --- |
| Text: another terminator inside a line | Data | `22P04`, as in `COPY` |
| Text: CRLF in a file of LFs | The CR was dropped, though it may end the last value | `22P04` |
| `--skip-lines`, in every format | A skipped "line" could be the whole file, which then loaded 0 rows | Refused |
| CSV: a lone CR, or LF in a file of CRs | Refused | The same |
| CSV: LF and CRLF mixed | Both ended a record | `22P04`, as in `COPY` |
| JSON Lines | Refused, as two objects on a line | The same |

The first fix let CSV mix LF and CRLF, on the assumption that writers quote both characters. A writer that quotes only its own terminator does
not. Then `b<LF>c<CR><LF>` in a CRLF file became two rows, and a last value that ends with CR lost it in an LF file. Neither can be distinguished from
concatenated files, so both are refused. JSON Lines may still mix them, because JSON has no literal CR or LF inside a value.

That refused valid CRLF files whose first LF was not a record's terminator: an escaped one in the text format, the end of a title that another
program had written, or a quoted one in a first record of over 128 KiB. The terminator now comes from the first record, after the title.

**Cost.** The tokenizer compares each 16 bytes with four characters instead of two. That was not timed.

**Tests.** The `text_with_*`, `csv_with_*` and `skipped_lines_*` cases in `tests/cluster/test_load_options.py`.
