# A failed extract emptied or truncated a table

**Symptom.** `extract-job | sidedb load --mode replace-table -` exited with 0 after the job had died. A header alone deleted every row,
and a pipe that ended at 249,856 of 300,000 rows deleted the rest.

**Cause.** The end of a pipe looks the same whether its writer succeeded or not, and nothing stated what the input should hold.

**Fix.** `replace-table` refuses a table without rows, a pipe without rows even beside other input, and a pipe whose decoded text lacks its last
line terminator. A killed writer nearly always stops inside a line, because it writes whole buffers. The check follows decompression, since
`job | gzip` makes a valid archive of a truncated text. `COPY` on the scan endpoint has the same checks: `psql` ends the data normally when its own
input does. `--expect-rows` catches the rest, in every mode.

**Rejected.**

- Refusing a load that shrinks the table by some fraction. Any threshold refuses valid loads and passes failed ones.
- The terminator check for files. Many editors and spreadsheets save a file without one.
- Refusing each file without rows. Spark writes one for an empty partition.

**Limits.** Without `--expect-rows`, an input that stops at the end of a line still loads. The other modes accept a pipe without a last terminator,
as `COPY` does. Neither option is a part of a label's identity, so a refused run can be repeated with them.

**Tests.** `tests/cluster/test_load_completeness.py`.
