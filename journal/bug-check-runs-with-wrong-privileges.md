# A CHECK ignored REVOKE EXECUTE, and the role of a cascade

**Found** by model testers of privileges. A `CHECK` kept calling `digest()` after `REVOKE EXECUTE`. In a cascade, its `current_user` was the caller.

**Cause.** Both were special cases for routines with a body: only their calls checked the privilege, and only a table that calls one ran its action as the owner.

**Fix.** A write checks the requirements of all its table's checks, and every action runs as the owner. An extension's function in an index or a generated column is still not checked after its creation.

**Test.** `test_check_needs_execute_on_a_function_of_an_extension`, and `test_cascade_evaluates_current_user_in_a_check_as_the_owner`.
