# Skipping a record loaded another one

Code: `may_misplace_record_boundary()`, `RecordEncoder::reject_record()`, `BuildTask::append_held_row()`.

`--max-errors` assumed that leaving out a record affects no other. It does in two ways.

## The boundaries of a JSON record

Of the lines `{"id":2,"d":`, `{"id":99}` and `}`, the first and last were skipped, and the nested object became a row.

| Option | Verdict |
| --- | --- |
| Skip no malformed JSON | Truncated lines are the main reason for the option |
| Skip only lines with balanced brackets | The same: a truncated line has none |
| Carry the depth from line to line | A split would depend on all earlier ones, and one truncated line would hide the rest of the file |
| Refuse a malformed line that ends with `:`, `,` or `[` | Chosen. Only these tokens precede a nested object, so the rule is complete for valid JSON, and local |

Two more conditions cover invalid JSON: a line that closes a bracket which it did not open (the end of a value with a comment or a literal
newline), and a line with another terminator inside, which would count many records as one error.

The header's keys were collected only up to the first malformed line, so valid records with later keys were skipped too. Collection now continues.

An unquoted newline in CSV remains two records. The format defines it so, and each part is checked for its number of fields.

## `--duplicates last`

If the last record of a key was invalid, an earlier one was loaded, which the file itself had superseded.

| Option | Verdict |
| --- | --- |
| Refuse the two options together | A change feed is where both are needed |
| Shuffle a marker entry for the skipped record | It changes the shuffle's format and every count of entries |
| Return the skipped keys to the driver, which adds them to the build requests | Chosen. There are at most 100,000 |

A record whose key cannot be read may supersede any other, so it fails the load. A NULL key is no key, and is skipped. The index entries of a
dropped row remain as stale entries, like those of any superseded record.
