# Old catalogs live in files

**Found by.** A model tester of resource limits.

## Problem

A page server kept every catalog change since the oldest hold or lease in memory, and wrote all of them into each checkpoint. Beside a
window hold on one unchanged table, each server wrote 20 MiB/s after 8,000 temporary tables, and 110 MiB/s with 848 MiB of memory after 54,000.
`held_bytes` was 0, so no budget applied. An idle snapshot had the same effect: changes were discarded only below the horizon, which its lease stops.

## Options

| Option | Verdict |
| --- | --- |
| Keep only the changes that concern the held tables | Not built. A scan at a held position uses views, functions, roles and types, so a stale rest of the catalog could give a wrong answer |
| Drop the pairs that create and drop a temporary table | Not built. `TRUNCATE`, sequences and permanent tables would still grow without a bound |
| Count the memory in the hold's budget | Not enough: the default is no budget |
| Immutable files of old changes, read on demand | Chosen |

## Design

Changes older than `minimum_history_ms` move to a file in `catalogs/` once they take 64 KiB, and as much as the whole catalog with which each
file starts. The minimum grows by 4 KiB for each file, so the list in the checkpoint grows with the square root of the history. The checkpoint names
each file by its checksum, so a rewind forgets them together with the rest of the history.

A file goes when no lease or hold has any of its positions. That replaced the gaps inside the history, which are now only read from earlier releases.
A server that lacks needed positions, after a skipped log or a damaged file, copies them from a peer one file at a time. The scrubber's interval applies to these files too.

## Costs and limits

- A catalog in a file takes a read and the replay of up to 1 MiB of changes, and is sent whole. The scan worker caches it.
- The files count as the space of a window hold, on every page server. So other tables' schema changes can now end a window with a small budget.
- On a full disk, the changes that a window keeps stay in memory until the controller releases it.
- Copied files bring no ends of terms, which `accept-data-loss` then gets from the other servers.

## What failed

The first version left the space of flushes free, as a merge does. A server with a nearly full disk then never copied the catalog of a snapshot, which an existing test found.

**Tests.** `test_catalog_history.py`, `CatalogHistoryTest`.
