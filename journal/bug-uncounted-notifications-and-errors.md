# Notifications, notices and handled errors had no memory charge

**Found** by a model tester of limits. A role without privileges took the primary beyond 1.3 GiB in three ways: 40 open transactions with 31 MB of notifications each, a loop of `RAISE NOTICE ... USING COLUMN`, and a recursion
inside an `EXCEPTION` clause.

**Cause.** Callers charged what they remembered. A search for the same mistake found eight more places:

| Memory | Before | Now |
| --- | --- | --- |
| Pending notifications; the channels of `LISTEN` | A limit for each session | Session memory |
| Notices | One caller counted three of their fields | The output buffer is charged where a notice is appended |
| A handled error, and one that `RAISE` is building | Nothing | Session memory |
| Variables | Counted only at the start of a statement list, so not before a recursive call | Also after each 16 KiB of assignments |
| The array of `FOREACH`, and the arguments of `USING` and of an SQL function | Nothing | Session memory |
| The parse trees of `DO` and `EXECUTE` | Nothing | Session memory, checked before each statement is parsed |
| The backlogs of all listeners | 1 GiB, whatever the budget. Beyond it, whichever listener got the next large commit was closed | Half of `memory_bytes`. The large backlogs that have waited longest are discarded at once |
| A listener's backlog at the end of its transaction | Copied whole into its output, up to 64 MiB for each listener | Written in parts of 16 KiB |

**Wrong guess.** I expected `53200` for the notices, but the connection was closed: the client needed more than 0.4 s to read 256 MiB, and so counted as not reading. A session that reads 10 MiB/s now stays.

**Cost.** With the default budget, stalled listeners are closed at 128 MiB in all instead of 1 GiB.

**Tests.** The eight cases of `test_messages_count_against_the_memory_budget`, `test_backlogs_of_stalled_listeners_share_one_limit` and `test_listeners_do_not_copy_their_backlog_at_a_commit`.
