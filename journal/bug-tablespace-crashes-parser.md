# `CREATE TABLESPACE` beside an edited statement ended the node

**Found** by a model developer, who sent each statement of PostgreSQL's regression suite behind one that the parser edits. Any role could
trigger it, with a subquery without an alias or a `SET (a, b)` in the same query text. Release 0.2.0 did not crash.

**Cause.** After an edit, every field named `location` is mapped back to an offset of the original text. That of `CREATE TABLESPACE` is a
pointer to its path, which was then freed with a changed value.

**Fix.** Only integer fields are mapped. No other message of libpg_query has a `location` of another type.

**Test.** `test_tablespace_beside_a_subquery_without_an_alias_is_parsed`. The old code kept a pointer whose low 32 bits were negative, so
without the fix each endpoint fails only at some addresses.
