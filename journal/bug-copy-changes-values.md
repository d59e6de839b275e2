# A scan COPY changed values

Found by model testers of clients and of loads.
A first value lost its U+FEFF, a last row `\.` was dropped, and a `name` kept more than 63 bytes.

**Cause.** The records were examined again as if they were a file: for a byte order mark, a compression signature and an
end-of-data marker. The fast path for strings included `name`.

**Fix.** `ReadOptions::has_only_records` turns that off, and `name` uses its input function.

**Test:** `test_copy_stores_the_values_of_postgresql` in `tests/cluster/test_load_context.py`.
