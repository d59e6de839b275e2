# An extract restored deleted rows in a table that had replaced its own

**Found by.** A model tester: create a table, copy the rows, drop the original, rename the copy, and load an older extract with `keep-newer`.

**Cause.** The copy has no tombstones. Only a new map of the same table, as after `TRUNCATE`, refused earlier positions.

**Fix.** The catalog lists the last 1,024 names that tables have lost. A table that takes one of them refuses the positions before that loss. Once the list is
full, every new name refuses the positions before its oldest entry. Names are compared before and after a whole record, because a transaction can swap two.

**Rejected.** Refusing every position before a table got its name. A migration takes its extract first and creates the table afterwards, and a plain rename loses nothing.

**Limit.** Releases up to 0.3.0 did not record names, so a replacement before the upgrade is not known.

**Tests.** `test_an_extract_of_a_replaced_table_is_refused`, `ExtractOrderTest.AnEvictedNameStillRefusesEarlierExtracts`.
