# New sessions got parameter types from before an ALTER TABLE

**Found** by model testers of transactions and of clients. After `ALTER COLUMN TYPE`, a new connection stored `'00123'`
as `'123'`.

**Cause.** A prepared statement is also the entry of its event loop's cache. It is planned again in place with its old
parameter types, or under another `search_path`, and the cache took the valid plan for proof that the whole entry was
current.

**Fix.** The cache never returns a statement whose plan was replaced. Its key now holds the search path instead of a
hash of it.

**Other caches.** An entry is used only in the time zone of its literals, and privileges are checked at each execution.
Query templates, regular expressions and format templates depend only on their text. Table constraints are bound without
session settings and compared by the table's identity. Hashed arrays and lists last one execution and exclude volatile
items.

**Test.** `tests/sql/test_prepared_statements.py`.
