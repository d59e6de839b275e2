# The order of `keep-newer` extracts

Code: `src/catalog/extract_order.cc`, `src/bulk_load/driver/extract_position.cc` and `conflict_check.cc`.

## Problem

Of two extracts with a common key the later must win, whichever is published first. Release 0.3.0 gave each load one number at its begin, its
precedence, and encoded everything in it: the position, 17 offsets for the order of times, an 18th for "no `--since`", and 18 more for "the time has two
bounds". [Three](bug-extracts-of-one-position.md) [patches](bug-extract-during-last-commit.md) [later](bug-extract-refused-after-failover.md) it still had
these wrong results, each with exit code 0:

- An extract with an LSN between the bounds of another overwrote that one if it was published between the first one's seal and publish.
- The refusal of an ambiguous time suggested an LSN. An LSN has no time, so the extract then overwrote the later ones of that outage.
- [An earlier extract lost its columns to a later update](bug-extract-loses-columns.md).

The common cause: the catalog did not have the facts (the upper bound, the columns), so the driver compared extracts, once, and nothing kept its answer true.

## Design

| Part | Rule |
| --- | --- |
| Position | `{lower_lsn, upper_lsn, time}`, in the begin record and, with the written columns, in the table's list of published extracts |
| Order | Partial, from positions alone: by disjoint bounds, or else by two times. Anything else is unordered |
| Precedence | Chosen again at each seal, against published extracts only |
| Conflict | A published extract is unordered, or its stamp disagrees with the order, or it is a later update that lacks a column or [ignored a key](bug-extract-inserts-ignored-key.md) |
| Check | After the seal, page servers look for a key of the load whose winning version belongs to a conflicting extract |
| Atomicity | `apply(PublishLoad)` invalidates the seal of each load that conflicts with the new extract, so that load's own publish fails until it is checked again |

`--on-ambiguous keep|overwrite` selects the bound and keeps the time. It decides only about commits: a scheduler that always passes it must not lose an extract
silently.

The bytes of the next record still serve as distinct precedences for the times of one position, but they no longer carry meaning. A poor choice causes a
refusal, never a wrong row. No load waits for another open one any more.

| Rejected, by reasoning | Why |
| --- | --- |
| The lower bound as the only precedence | Two times of a quiet log could be published only in ascending order, which 0.3.0 did not require |
| A third field in every version stamp | Changes the segment format and the comparison in every merge and scan, for a rare case |
| A deferred run that yields to a list of later publishes | Exact for any number of extracts, but the list must reach manifests, replica copies, previews and the primary's cache, and scans go row by row meanwhile |
| Refusing all conflicting loads, without comparing keys | Parallel loads of disjoint keys would fail |

## What failed

The archive of release 0.3.0 showed two needless refusals in the first version:

- An LSN took the precedence of the last time of its position. Page servers identify an extract by its precedence, so a third extract then conflicted with the
  keys of both. An LSN now takes the greatest precedence of a position that is known to end a record.
- An extract that 0.3.0 had placed between two bounds looked like an ambiguous commit. New extracts of that outage now share its precedences.

## Costs and limits

- A `keep-newer` load reads the catalog once more, after its seal. Without a conflict it reads no key. Each conflicting extract costs one lookup of each key.
- A stream of conflicting publishes, faster than that check, keeps a load from being published until the stream pauses.
- A table keeps 128 extracts, until the tombstone horizon passes them. Evicted ones leave a summary that errs toward a refusal.
- Logs of 0.3.0 are replayed by `legacy_extracts.cc`. Their extracts count as whole rows, since their columns were not recorded, and log nodes supply their bounds.
- The log still cannot tell when the last commits of a failed primary became durable. That would cost a second round trip per commit.

## Tests

`ExtractOrderTest.TheLatestPublishedExtractOfAKeyWinsInEveryInterleaving` runs 3,000 random interleavings of six loads against their true times.
`tests/faults/test_extract_times.py` has the two outage cases, which were expected to fail before.
