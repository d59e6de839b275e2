# Features that were taken out before a release

**Problem.** The work after 405b6710 mixed fixes, speed work and seven features. It failed CI, and only its final tree survived (53b15144). Meanwhile model testers had
found 166 failing cases in the features of 405b6710, nearly all by combining two of them. Each further feature multiplies those combinations, and a release would have
made its records part of the format for ever.

| Option | Verdict |
| --- | --- |
| Drop the whole tree | It would lose the recovery from volume snapshots, three membership fixes, a crash fix and the scheduler |
| Keep the features, undocumented or behind switches | Their catalog changes would still be stored formats, and their code would be in the way of every fix |
| **Reverse their hunks, one commit for each feature** | Chosen. Each patch in [bench/experiments](../bench/experiments/README.md) is the inverse of its commit |

Out are domains and `citext`, exported snapshots, `pg_prepared_statements` and `pg_cursors`, large writes after DDL, S3 reads on loaders, staged loads, and the default
of 24 hours for reverts. Journal entries that describe them describe those patches.

Three additions stayed, because they are also fixes or the benchmark needs them: settings, limits and privileges for each created database, `\y` beside non-ASCII
letters, and the booking night's `--limit-input-disk`.

Tests that mixed a deferred feature with others keep the others. `test_revert_faults.py` now publishes each load directly, and needs six loads and six scans where it
needed three of each kind. A model tester found that this had removed its extracts that precede another publish, so it now draws `--since` from the last four positions. `test_random_user_objects.py` has a `CHECK` and `text` in place of a domain and `citext`.
