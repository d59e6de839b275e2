# The bytes of a shuffle

**Problem.** Between machines a load sends each row three times: once in the shuffle, and twice as 95 bytes of pages and
index. LZ4 found almost nothing in rows whose strings are already coded, so the shuffle took 175 bytes a row. Its roofline is
about the 95 bytes of the pages, and nothing but the index entries if the input is in key order.

## Changes

**Columns.** A block that is compressed is first transposed, 256 entries at a time: integers, key words and string sizes are
bit-packed, and 16-bit symbol codes become 12 bits. LZ4 follows, for text without symbols. The build task restores the
entries, because it must sort rows anyway; gathering sorted rows from columns would miss the CPU cache once per column.

**Locality.** Each loader prefers groups of up to 24 consecutive splits, and a partition prefers the loader that holds at least
half of its map outputs. A preference only orders the waiting tasks, so an idle loader still takes any. Nothing detects sorted
input, so nearly sorted input gains too, and a wrong guess cannot fail a load. A separate path that builds segments in the map
task was rejected: it needs its own proof of disjoint keys and its own recovery, and indexes need the shuffle anyway.

Bytes per row that six loaders fetched from each other, which is five sixths of a full shuffle:

| Shuffle | 3 million rows in key order | 1.5 million unsorted |
| --- | --- | --- |
| Plain rows | Not comparable, because spills were compressed | 152 |
| Rows with LZ4 | 146 | 145 |
| Columns | 79 | 85 |
| Columns and locality | 30 | 84 |

Four loads of 3 million rows on 6 cores cost 5.6, 4.8, 4.9 and 4.7 µs a row with LZ4 on rows, and 5.0, 4.4, 4.6 and 4.9 with
columns. In their profiles the encoding and decoding took 7.4% and about 10%. So columns cost about what LZ4 did, and a shuffle
within one host stays plain and has no preferred splits. The effect on a real network was not measured.

## Overlapping stages

A refresh of 3 million rows took 2.9 s on 6 cores at 4.2 µs a row, so the cores were 72% busy; a second one gave 81%.
Perfect overlap could gain that remainder, which includes planning, sealing and the last tasks of both stages. Building
cannot start before the last split is mapped, since any split may hold keys of any partition. Only fetching could, and it
would need memory for whole partitions that are not being built. It was not built.
