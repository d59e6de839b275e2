# A log record could leave a table without the map of an index

**Found by.** `CatalogFuzzTest`, in 14 of the seeds 1-240. No statement is known to write such a record.

**Cause.** A definition that listed an index both as usable and as pending gave its map to a staging table, as `DROP INDEX CONCURRENTLY` does.

**Fix.** A table keeps every map that it uses. Seeds 1-900 of all C++ fuzz tests then passed.

**Test.** `PendingIndexRecordTest.DoesNotTakeAMapThatItsTableUses`.
