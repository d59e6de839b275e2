# An earlier extract overwrote a later one on a quiet log

**Found by.** A model tester that checked a record of requests.

**Symptom.** Two `keep-newer` loads had `--since` timestamps 3 s apart, without a commit between them. The earlier extract was
published last, and won. So did a slow pipe without `--since` over a load that had started after it.

**Cause.** Both extracts had the same log position, and of equal precedences the later publish wins.

**Fix.** An LSN is a byte offset, and a record has at least 18 bytes. So 17 precedences compare with every commit as that position does.
The begin record now has the extract's time, and the catalog gives the load the middle one of those between the earlier and the later
extracts of its tables. If none is free, it shares one. It then waits until no such load is open, and after its seal the page servers
check that it has no key of a later extract with that precedence. Loads without `--since` that start within 10 s skip both, since many may start together.

**Failed attempt.** The first fix refused every load that found no free precedence, and did not record extracts that are given as an LSN. A model tester
of the fix showed that loads of different keys then failed, and that an LSN lost to an earlier timestamp.

| Rejected, by reasoning | Why |
| --- | --- |
| A record every second | An idle cluster would keep writing, and extracts during an outage would still be equal |
| A precedence that is interpolated from the time | It resolves only a seventeenth of the gap, and an extract given as an LSN would lose to an earlier timestamp |
| Refusing every earlier extract | Parallel loads of different keys would fail |

**Costs and limits.** Any order of four extracts of one table and position works, and any number in ascending order, one after the other. Beyond
that, a load with common keys may be refused. So may a timestamp after an LSN of its position, because an LSN may be inside a record and is therefore not raised. The catalog keeps the last 1,024 published extracts, one for each table of a load. `BeginLoad` and the
catalog have new trailing fields, and older records keep their effect.

**Tests.** The `without_a_commit_between_them` tests in `tests/cluster/test_load_modes.py`, the two after them, and `ExtractsOfOnePositionAreOrderedByTimeOrChecked`.
