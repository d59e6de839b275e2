# Interrupting planning inside a noexcept function: not reproduced

**Suspected by** the model that wrote [the planning guard](scan-resources.md). The guard throws from `operator new`, which
would end the worker if the caller were a destructor or another `noexcept` function. About 8,800 timeouts had not shown it.

**Tried.** A preloaded library replaced the guard's allocation hook in a release build. It distinguished allocations by
their innermost 8 stack frames.

| Experiment | Queries | Result |
| --- | --- | --- |
| Fork at each new stack, and throw in the child | Five, with joins, groupings, subqueries and recursion | About 6,300 stacks; no child terminated or crashed before the exception was handled |
| Search the innermost 13 frames of each new stack for an exported destructor, or a call that the exception table omits | Those of `test_scan_shapes.py`, and those five | About 34,000 stacks, counted per process; none had such a frame |

The second experiment did report a `noexcept` caller in a control program.

**Not changed.** No small change removes the risk: the unwinder cannot be asked whether a throw would terminate, and throwing
only from chosen functions would leave other passes unbounded. Paths that these queries did not reach, and frames further
out, are unchecked. There is no test, because nothing failed.
