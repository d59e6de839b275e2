# One COPY line exhausted memory

A model tester of recent fixes found it. A line of 600 bytes for 300 `char(10000000)` columns took the primary past
2,000 MiB with `memory_bytes` at 256 MiB.

Cause: The reader padded all fields of a row before anything counted them.

Fix: The reader counts the bytes by which each value exceeds its field as session memory, and fails with 53200. While
the row is parsed, the primary counts those bytes twice, because its allocator counts them too.

Test: `test_padding_of_a_copied_row_counts_as_session_memory`.
