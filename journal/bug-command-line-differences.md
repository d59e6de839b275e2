# Four commands differed from their documentation

**Found.** By a model tester of the operator's tools.

| Symptom | Fix |
| --- | --- |
| `status --json` lacked the three compaction keys | They are the sums over the page servers |
| A repeated `node add` with another zone or setting exited with 0 and changed nothing | It is refused |
| `--set` refused `true` and `false` for switches | Both commands parse the value in one function |
| A failed write to standard error aborted the command, because `fmt::print` throws | Diagnostics ignore that failure |

**Tests.** In `tests/cluster/test_cluster_commands.py`.
