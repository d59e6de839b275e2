# Defining a CHECK that calls a routine read freed memory

**Found.** By a run of the cluster tests under AddressSanitizer beyond CI's selection: the primary ended in two test files. No crash of a release build was seen. 405b6710 has the same code.

**Cause.** `build_check` binds the stored text a second time, to compare it with the original. It did so with a temporary `RowExpressions`, whose plan owns the `Function` of each routine that the expression calls.
The comparison then read that function. Reused memory could have refused a valid check, or ended the primary.

**Fix.** The object lives until the comparison is done. The only other temporary `RowExpressions` discards its result.

**Test.** `test_check_constraint_calls_a_routine`, in a file that CI runs under AddressSanitizer. It fails there without the fix.
