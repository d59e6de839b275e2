# `keep-newer` guessed the position of its extract

Found by a model tester of the manual's caveats, on 405b6710.

**How it showed.** Each of these loads had no `--since`, and exited with 0:

| Situation | Result |
| --- | --- |
| The first run reached no node. The retry ran on another host, without a writable state directory, or after a log node was added | It overwrote an update and restored a deleted row |
| The same, with a commit within a second of the file's modification time, or a file system whose clock was ahead | The same |
| The primary crashed during the first run | The retry skipped a row that was committed a second before that run |
| A new extract under the label of a failed one, or a file with an old modification time | It skipped rows. A file that was older than the table's rows loaded nothing, which 0.3.0 had done right |

**Cause.** The position was the earliest of three guesses: a record under the label, a marker file on the host, and the input's modification time plus a second. A guess that is too
late overwrites commits, and one that is too early skips rows.

**Four earlier fixes failed** ([the history](bug-keep-newer-retry.md)). Each added a guess, and moved the error from one side to the other. No guess can be right: a retry whose first run reached
nobody has exactly the inputs of a first run, and the two need different positions. Only the job knows when it took its extract.

**Fix.** `--since`, or `sidedb.load_since_lsn`, is required. The error shows the query that returns a position. The markers, the modification times and the recorded positions are deleted.
`RecordDefaultPosition` still parses, and has no effect. The copy of a table for DDL used the same default path; it now takes its load's begin, which is the position that it reads.

Keeping the default for generated labels was considered. A job without `--label` is retried too, and it then takes a later position, so that would have kept the loss.

**Cost.** A job without `--since` now fails until it is changed; the changelog has the step. A load that was open at the upgrade needs `--since` for its retry.

**Tests.** `test_a_load_without_a_position_is_refused`, `test_a_copy_needs_a_position_and_keeps_the_commits_after_it` and `test_the_modification_time_of_a_file_has_no_effect` in
`tests/cluster/test_extract_order.py`; the sealed loads of `test_released_formats.py`.

**Changed tests.** `test_unrecorded_position.py`, with the pause that hid the skipped row, and the other tests of the default position are deleted with it. Tests that omitted `--since` by
convenience pass one. The simulator's loads now use the last position that its observer has read. Its check became exact: no write may lie between `--since` and the published precedence, where
it had accepted anything between the first start and the first read. It no longer accepts the refusal of an unrecorded position.
