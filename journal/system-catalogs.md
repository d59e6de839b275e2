# System catalogs

Clients discover a schema with SQL of their own, which changes with their versions, so the catalogs had to be relations
of a general executor. The options below were weighed by reasoning; only the chosen ones were built.

| Question | Options | Choice |
| --- | --- | --- |
| Where the rows are | Stored tables that DDL maintains; or rows generated from the `Catalog` for each statement | Generated. There is no second copy to keep consistent, and uncommitted DDL and pinned positions need no extra code |
| Executor on the scan endpoint | Table functions in DuckDB; or the primary's executor over an engine that has only a catalog | The primary's. Each relation and function is written once. The cost is that one scan cannot read both a catalog and a table |
| Text of expressions | The stored text; printing the bound tree; or printing the parse tree with the binder's types | The parse tree. Migration tools compare the text, and the bound tree has folded constants and lost `varchar` casts |
| Fields of a record from a subquery, which JDBC's key queries select | A row type for each column; or the function's identity in the type modifier | The modifier, which already passes through every subquery |
