# A committed pipeline was reported as rolled back

**Found** by a model tester of the manual and the gateway, in the code. To show it on real processes, two log nodes were paused so that the
primary withheld its replies, and the primary was killed after it had received the pipelines. Six of 14 pipelines then got `40001` and no `08007`,
although their row was committed. A client that retries writes it twice. The suspicion that a write is sent again was wrong: the new primary
checks the statement that it is about to execute.

**Cause.** The new primary followed the interrupted messages as if all had succeeded, and ignored names in SQL. So it took a write or a `COMMIT`
for a harmless statement after

- `PREPARE` of a name that a harmless statement had had,
- a Parse that failed with `42P05`, or that an error had skipped, also of the unnamed statement,
- a Bind that failed with `42P03`, followed by `ROLLBACK TO`.

Likewise it took a statement for part of a block whose `BEGIN` an error had skipped. It also missed a change of the session by `EXECUTE` of a
name that had just been reused, by `FETCH` from a portal that had just been bound, and by an Execute of a portal that `DECLARE` had replaced.

**Fix.** An error skips everything up to the next Sync, so a Parse or Bind decides its name until then. After that Sync, a statement's name
is trusted only if it has had no other text. Any other use of a redefined name closes the connection with `08007`. Keeping the connection was
rejected, since the new primary could then acknowledge a `SET` where the old one had committed an `INSERT`. A `BEGIN` that follows another
interrupted statement protects only the rest of its own request. `EXECUTE` and `FETCH` cannot run a `COMMIT`, and functions cannot run `PREPARE`.

**Cost.** Some pipelines that were rolled back now get `08007` or lose their connection, such as an unanswered `ROLLBACK`, `BEGIN` and `INSERT` in
three requests. Reusing a name within one request, and using a new name in later ones, work as before. The analysis runs only at a resumption.

**The first fix was incomplete.** It trusted a `BEGIN` that was the first interrupted statement. A second model tester then got `40001` for six committed inserts: a cancel had failed the parse of
`BEGIN; <long script>`, or a cancel or `lock_timeout` the Parse of another statement before a cached `BEGIN`. Now a `BEGIN` is trusted only in a text of at most 256 bytes, and only if no earlier message concerned another statement.

**Limit.** Such a `BEGIN` is still assumed to have succeeded on the old primary if it succeeds on the new one. No way to fail it was found. Distrusting every `BEGIN` would give `08007` instead of `40001` to each first statement of a JDBC transaction.
A pipelined `ROLLBACK AND CHAIN`, `INSERT` and `COMMIT` that has committed closes the connection with `57P01` instead of `08007`.

**Test.** `AMBIGUOUS_NAMES` and the last five cases of `test_interrupted_requests_get_the_replies_of_an_ordinary_error`.
