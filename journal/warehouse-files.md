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
| `s3://` with `--on-workers` | A map task reads its split with one request, and eight probes of the sampler share one. Parquet and compressed objects go through a cache of 4 MiB blocks in the spill directory. Each response must have the listed entity tag | A cache in memory: a Parquet range is read three times, for its page checksums, its values and its digest, and may be larger than a task's memory |

**Not done.**

- With `--on-workers`, the command still reads about 40 small ranges of each object for its label's hash, and all of an object of up to 4 MiB. A loader's thread waits for its own requests, without read-ahead. It was tested only against a server on loopback.
- A checkpoint has no rejected records, so a load with `--max-errors` saves none.
- With `--on-workers` and `replace` or `keep-newer`, a JSON key that first occurs after 1 MiB still needs `--columns`. Accepting it unseen would reset
  the column if no record has it. For its own files the command reads ahead, on one thread, and only if it would otherwise refuse the load. Map tasks should report the keys that they met.

## What Parquet costs

In profiles of the loaders for a million shipments, scaled by the string compression that both inputs share, Parquet took about 1.6 times the CPU of CSV. Decoding the pages, printing
the values, spooling the text and parsing it again are about two fifths of its samples, spread over a dozen functions. Typed input was not built: splits, samples and helpers all address
a text by its offsets, so it needs a second kind of split, by row group.

**Failed: avoiding DuckDB's copies.** `bench/experiments/key_lists_and_summands.patch` reads the vectors in a scalar function instead of from a result, keeps dictionaries, and appends strings directly.
Those copies were 5% of the profile. The loaders took 8.3 and 8.1 CPU seconds with it, against 7.2 and 7.2 without, in alternating runs. The two builds also differed in unrelated commits, and the cause was not traced.
