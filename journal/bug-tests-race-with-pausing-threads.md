# Tests could go on before a paused node had stopped

**Found.** By a model reviewer, by reading.

**Cause.** There were four versions of the wait after SIGSTOP. One read only the main thread's state, so another thread could still rename or remove a file while the test copied the node's directory.
Three read every thread's state, and raised an exception if a thread exited meanwhile.

**Fix.** `pause_process()` in `tests/support/cluster.py` replaces them. The product is unchanged.
