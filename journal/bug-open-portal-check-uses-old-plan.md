# TRUNCATE and DROP could ignore an open portal

**Found** by a model tester of clients.

**Cause.** The check for `55006` read the plan of the portal's statement. A much larger new plan serves one execution without replacing
that plan, and may read other tables.

**Fix.** The check reads the plan that the portal runs.

**Test.** `test_portal_with_an_oversized_new_plan_keeps_its_table_in_use`.
