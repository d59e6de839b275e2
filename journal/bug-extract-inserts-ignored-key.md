# An earlier extract inserted a key that a later update had ignored

**Symptom.** A `keep-newer` `update` had a key without a row. An earlier `upsert` extract, published second, inserted that key. Both loads succeeded, and the
row had the earlier values. In the order of their positions it would have had the update's.

**Cause.** The update left nothing for such a key, so the [conflict check](extract-order.md) had no version to find. The random test's model skipped the key too.

**Fix.** The run of a `keep-newer` update resolves a key without a row to a tombstone with the update's stamp. An earlier `upsert` conflicts with the tombstones of
every later update, and is refused if it has such a key. An earlier `update` or `delete` conflicts only with the rows, since it has no effect on an absent key either.

| Rejected, by reasoning | Why |
| --- | --- |
| Refusing an `upsert` that inserts any key once a later update is published | One small update during a long load would fail that load |
| Counting the ignored keys at the update's seal | A publish between its seal and its own publish can remove a row |
| Applying the update's values to the inserted row | They would have to stay in the table for 48 hours as a third kind of version |

**Cost.** An `upsert` that is published after a later update looks up each of its keys once more. The tombstones stay for 48 hours, like those of a `delete`.

**Tests.** `test_an_extract_does_not_insert_a_key_that_a_later_update_ignored` and the two after it; the model of `test_random_extracts.py`.
