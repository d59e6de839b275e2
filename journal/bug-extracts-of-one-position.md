# An earlier extract overwrote a later one on a quiet log

**Found by.** A model tester that checked a record of requests.

**Symptom.** Two `keep-newer` loads had `--since` timestamps 3 s apart, without a commit between them. The earlier extract was
published last, and won. So did a slow pipe without `--since` over a load that had started after it.

**Cause.** Both extracts had the same log position, and of equal precedences the later publish wins.

**Fix.** An LSN is a byte offset, and a record has at least 18 bytes. So 17 precedences compare with every commit as that position does.
The begin record now has the extract's time, and the catalog gives the load the middle one of those between the earlier and the later
extracts of its tables. If none is free, it shares one. It then waits until no such load is open, and after its seal the page servers
check that it has no key of a later extract with that precedence.

A load without `--since` reads the end of the log, and has the primary append an empty record before it reads any input. So it is the last
extract of its position, and takes an 18th precedence above the others. Two such loads share it only if neither had read input when the other started.

**Failed attempts.** The first fix refused every load that found no free precedence, and did not record extracts that are given as an LSN. A model tester
of the fix showed that loads of different keys then failed, and that an LSN lost to an earlier timestamp.
A model that read the second fix found three more wrong results, each of which was then reproduced on a cluster:

- Loads without `--since` were ordered by their clocks, and skipped the check within 10 s. Of eight pipes, the first overwrote the next four.
- An LSN counted as later than such a load that had started after it was read. Release 0.2.0 had that right.
- An extract overwrote a later one that had left the catalog's list. The list now evicts the lowest positions, so it shows which may be
  incomplete, and the page servers check the keys of a timestamp there against all its precedences. A model tester of that fix showed that an LSN
  lost to an evicted timestamp, so its keys are checked against the higher ones.

| Rejected, by reasoning | Why |
| --- | --- |
| A record every second | An idle cluster would keep writing, and extracts during an outage would still be equal |
| A precedence that is interpolated from the time | It resolves only a seventeenth of the gap, and an extract given as an LSN would lose to an earlier timestamp |
| Refusing every earlier extract | Parallel loads of different keys would fail |

**Costs and limits.** Any order of four extracts of one table and position works, and any number in ascending order, one after the other. Beyond
that, a load with common keys may be refused. So may a timestamp after an LSN of its position, because an LSN may be inside a record and is therefore not raised. The catalog keeps the latest 1,024 published extracts, one for each table of a load.
A load without `--since` costs one more log record, and needs the primary and log space at its start, even if its label is already published. `BeginLoad` and the
catalog have new trailing fields, and older records keep their effect.

**Tests.** The `without_a_commit_between_them` tests in `tests/cluster/test_load_modes.py`, the tests from there to `test_a_later_update_applies_only_to_the_rows_at_its_publish`, and `ExtractsOfOnePositionAreOrderedByTimeOrChecked`.
