# Enums, and names in stored expressions

## The stored value

Values are compared, hashed, printed and encoded as keys in many places that have no catalog: page servers, loaders, DuckDB's operators, the wire protocol.

| Option | Verdict |
| --- | --- |
| The label's OID, as in PostgreSQL | Each comparison and each output needs the catalog. Rejected |
| The label's position | Compares without a catalog, but `ADD VALUE BEFORE` rewrites every table, and output still needs the labels |
| **A sort key, a space and the label** | Chosen. It is a string to every layer, dictionaries compress it, and output drops the prefix |

A sort key never changes, and there is always another one between two keys, so `ADD VALUE` touches no row. Only input needs the catalog. The binder
resolves literals and wraps parameters and casts; loads get the labels from `Table::environment`. The price is `RENAME VALUE`, which rewrites the
tables that use the type. Migrations add labels far more often than they rename them.

## Stored expressions

Defaults, checks, index expressions and views are stored as SQL text. A type or function in them can be renamed or moved, and the search path of a later
session must not change its meaning. The stored text therefore qualifies such a name as `pg_oid_N.name`, and the binder resolves the qualifier alone.
Rewriting all texts at each rename was the alternative; it would lock every dependent table. The catalog functions and error messages print current names.

## Wrong guesses

- `pg_typeof` printed the stored qualifier, because the function formats names without a catalog. It is now resolved while binding.
- Loaders refused every enum column: their check of a request resolves each type by its built-in name.
