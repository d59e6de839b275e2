# `update` loads grew a row until the primary could not read it

**Found by.** A model tester noticed that no limit refused a row of 1,080 MiB.

**Symptom.** After 24 loads of three 15 MiB values each, scans read the row, but the primary could neither read nor
delete it. The page server's memory peaked at 39 GiB.

**Cause.** A record is limited to 64 MiB, but each load may fill other columns.

**Fix.** Before it confirms an `update` load, a page server applies it to those of its rows that end a page of over
512 KiB, and refuses one that would grow beyond `memory_bytes`. Tables without such rows are not read.

**Costs and limits.** The check sees neither unflushed rows nor other unpublished loads. A row below the limit still takes
several times its size in memory; that is open.

**Tests.** `tests/cluster/test_large_rows.py`.
