# Case mapping knew only ASCII letters

`'GÖTEBORG' ILIKE 'göteborg'` was false. That is PostgreSQL's result in the `C` locale, which the server reported and with which the test oracle was
initialized, so no comparison could notice. Almost no real database has that locale, and an application never checks it.

| Option | Verdict |
| --- | --- |
| The C library's `towlower` | Results depend on each host's locale files, and an index on `lower(name)` would differ between nodes |
| ICU, or DuckDB's utf8proc | Other Unicode versions and full case mapping: no PostgreSQL locale to compare with |
| **PostgreSQL 17's builtin `C.UTF-8`** | Chosen. It sorts by code point, so no key changes, and libpq's `libpgcommon` has its tables |

An existing cluster may have an index on `lower(name)`, a generated column or a `CHECK` that depends on the old rules. So the rules are a field of the
catalog, which only the first term of a new log sets. They cannot be changed afterwards; `COLLATE pg_c_utf8` gives the new ones to one expression.

Collations used to be parsed and dropped. Now they have an effect: `name` columns and `COLLATE "C"` keep the ASCII rules. The binder derives a
collation for each node as PostgreSQL does, and selects the Unicode variant of a function, so evaluation reads no setting. Scans call the same functions.

RE2's `\b` knows only ASCII and cannot be extended. At first `\y` therefore failed with `0A000` on text with a non-ASCII letter, which broke queries that had worked. Now such a
text is searched in a copy that wraps each character in two ASCII tags of its class, at four times the size. Mapping each character to one byte would be smaller, but
only 63 bytes are word characters, which an alternation of Chinese words exceeds. Not timed.
Character classes and case-insensitive matches are expanded to explicit ranges, because RE2's own folding differs from PostgreSQL's for `ſ` and `K`.
