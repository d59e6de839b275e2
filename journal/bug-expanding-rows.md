# Rows much larger than their text aborted loaders

Found by a model tester of resource limits.
A `COPY` of 1 MB into `char(20000)` took gigabytes, and failed a size check in every loader that tried it.

**Cause.** Splits, parser batches and samples were sized by their text, and a map task kept all its rows in memory.

**Fix.** A map task spills its entries as a chunk whenever they fill a third of its memory. Batches and samples also count converted
bytes. A sort with too many runs of large rows merges in several passes. A row above 128 MiB is refused with `54000`.
Rewrites of tables use the same code.

Input whose entries are more than a third larger than its text, such as narrow rows with indexes, now spills during the
map phase if its splits have the maximum size.

**Open.** The limit covers only the columns of one load. Successive `update` loads of different columns can grow a row past
it, until reading the row exhausts a page server's memory. A check would have to read the stored rows; none was built.

**Test:** `tests/cluster/test_load_memory.py`, and `PartitionSorterTest` for the merge passes.
