# A cached plan kept calling a function that another had hidden

**Found** by a model tester of clients. After `ALTER FUNCTION ... SET SCHEMA`, even new sessions called the old function.

**Cause.** A plan checked the objects that it used, and the id of the newest object. A rename or a move changes neither.

**Fix.** A plan keeps its catalog's map of types and functions, and is valid only while that is equal. The maps share their chunks, so the comparison is one pointer for up to 64 objects, and nothing in a cluster without any. It replaces both
old checks. Any change of a type or function now invalidates all plans of its database, as each creation already did.

**Test.** `test_repeated_statement_calls_a_function_that_was_moved_into_the_search_path`, and `tests/sql/changed_definitions.sql`.
