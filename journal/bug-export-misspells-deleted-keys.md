# An incremental export changed the text of deleted keys

**Found by** a model tester of backups.

**How it showed.** The whole export had the key `10.50` as a Parquet string, and the deleted row had `10.5`. The consumer kept the row.

**Cause.** A tombstone has only the key's encoding, in which equal values are equal bytes. That loses the scale of a `numeric` without a precision, the
trailing spaces of a `bpchar` without a length, and the sign of a floating-point zero. For the same reason, an update from `10.50` to `10.5` exported
only the new text, and the consumer had both rows.

**Fix.** For such keys the worker reads the changed rows at `--since`, which the hold keeps. It writes a deleted row with the earlier text if the row is
gone or its key's text differs. One canonical text in all exports was rejected, because it would change the exported values.

**Cost.** Up to one request of 256 rows for each changed key, only for tables with such a key.

**Test.** `test_consumer_that_compares_the_text_of_keys_gets_the_table`.
