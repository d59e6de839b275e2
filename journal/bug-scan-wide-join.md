# Rows of more than 256 KiB of fixed-size columns killed a scan worker

**Found by** a model that read DuckDB's fixes after 1.4.3.

**Effect.** A scan that used the whole rows of 13 joined tables of 1,500 text columns ended its worker's process. So did a
grouping with 4,960 averages of numerics.

**Cause.** A hash join or aggregate computes how many of its rows fit in a block of 256 KiB, and divides by that number, which was 0.

**Fix.** A plan with more than 16,000 columns in one operator is refused, and so is any row layout that exceeds a block. The
statement then runs on the row executor.

**Test.** `test_join_of_more_columns_than_fit_in_a_block` and `DuckDbLibraryTest.RefusesAggregateStatesThatExceedABlock`. The grouping
took 80 s as a cluster test on a loaded machine, so it is not one.
