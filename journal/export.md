# Exports

Code: `src/export`, `src/scan/export`.

**Problem.** The only way out was `COPY` on one connection, and nothing could list a day's changes.

| Question | Choice | Rejected |
| --- | --- | --- |
| The rows of a table | Workers read whole rows by key range, as DDL does. The same request lists changes, the files are in key order, and the analysts' chunk cache is untouched | A query for each range: the row executor, which takes over for some values, would ignore the range, and scan batches have no tombstones |
| Parquet | A writer of our own, about 400 lines: plain pages, zstd, checksums, and bounds of integers. PyArrow is the tests' second reader | DuckDB's writer: its vectors hold numerics, intervals and arrays in private forms, so each value would be converted twice, and it would need a file system for the object store |
| Arrays and unbounded numerics | Their text | Lists cannot hold several dimensions or bounds, and a `DECIMAL` needs one scale |
| A deleted row's key | Decoded from the key's bytes | A read at the earlier position for each tombstone |
| Completeness of `--since` | A hold for that table and position must exist before the first read and after the last, because only a hold keeps tombstones | Relying on recent history, which can answer the read although merges have dropped deletions |
| DDL in between | Refused if the map is another, or a column has values that no write gave it | Refusing every change of the definition: adding a nullable column is common |
| A repeated part | Each attempt has its own file names, and the driver deletes the others before the manifest | Equal names: attempts may cut files at other rows, and a paused worker could overwrite one |
| Earlier holds | They expire | Releasing the predecessor: a second consumer may start from the same export |

**Left.** No dictionary pages. One worker writes a query's result. Later bugs changed [how files become visible](bug-exports-share-a-directory.md) and
[the text of deleted keys](bug-export-misspells-deleted-keys.md).
