# PREPARE on the scan endpoint did not find an enum

**Found** by a model tester, and listed as open since. `PREPARE q (mood) AS ...` gave `42704`.

**Cause.** The scan session used a default resolver of type names, which knew only the built-in types.

**Fix.** It resolves them in the statement's snapshot. The default is deleted.

**Cost.** One pinned position for each declared type.

**Test.** `test_scan_prepares_a_statement_with_enum_parameters`.
