# The test of the reported disk rate failed on a busy machine

**Found.** By CI, once, under sanitizers. One report had 8.8 GB/s, where the test allows 1.

**Cause.** That is exactly 27 requests in the shortest interval of 1 ms. So the reporting thread was preempted between reading the clock and the counter, and the next report was too low by as much.
The test checks the unit, but it bounded the greatest of all reports.

**Fix.** The median of five reports must be between 1 and 400 MB/s. A first version accepted any one report in range, which a model reviewer found weaker. The product is unchanged.
