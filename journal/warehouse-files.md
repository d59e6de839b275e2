# Files as warehouses write them

**Problem.** Spark's CSV, MySQL's text dumps and Hive's partitioned directories were refused, files had to be on a local disk, and one invalid
record failed a refresh. None of the changes below was timed.

| Question | Choice | Rejected |
| --- | --- | --- |
| `--escape` | The decoding stage rewrites escapes to doubled quotes. That costs a temporary copy, on one thread for each file | In the tokenizer: a backslash escapes only inside quotes, so the parity of quotes would no longer give a split's state |
| An escaped newline | The parity of the backslashes before it. A split that starts with either character reads backwards | A guess and a verification, as for quotes; this state is local |
| Directory values | Constants of the row layout. They enter the label's hash and the map task's checksum | Ignoring paths, as labels did: equal files of two days would count as one load |
| Rejected records | They return with the map result, and count only from a split's first accepted attempt. The file is written before the publish | Loaders writing them: a repeated task or a wrong guess of the quote state would add false ones |
| Malformed CSV under `--max-errors` | It fails the load | Skipping to the next line: after a stray quote, parts of a value could become rows |
| Listing `s3://` | The keys appear as a `FileSystem`, so wildcards and the refusals of Delta tables and uncommitted output have one implementation | A second matcher for keys |
| Reading `s3://` | The command downloads each object once, in ranges of 8 MiB | Reading in place: the sampler and the Parquet checks make many reads of a few KiB, and each would be a request |

**Not done.**

- Loaders do not read objects, so the command's network and temporary directory limit such a load.
- A checkpoint has no rejected records, so a load with `--max-errors` saves none.
- With `--on-workers` and `replace` or `keep-newer`, a JSON key that first occurs after 1 MiB still needs `--columns`. Accepting it unseen would reset
  the column if no record has it. For its own files the command reads ahead, on one thread, and only if it would otherwise refuse the load. Map tasks should report the keys that they met.
