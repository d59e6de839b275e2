# An earlier extract lost its columns to a later update

**Found by.** A model tester. Of two `keep-newer` `update` loads with different columns, the earlier extract had no effect if it was published second.
An earlier `upsert` or `delete` was dropped in the same way.

**Cause.** A version has one stamp for the whole row. The later update's row therefore also won for the columns that it had only copied.

**Fix.** The catalog records the columns of each update. An earlier load with another column [conflicts](extract-order.md) with it, and is refused if they
have a common key. Updates with the same `--since` combine in either order.

That first fix treated a `delete` as a write of all columns, so it still lost silently to an update of all columns. In order, the update would have found no
row. A `delete` now conflicts with every later update. The random test's model had the same mistake.

**Rejected.** Applying the earlier columns. That is right only if no transaction wrote the row between the two extracts, and a merge may already have
discarded that version.

**Tests.** `test_an_extract_does_not_lose_columns_to_a_later_update` and the three after it, one of which reverses every pair of modes.
