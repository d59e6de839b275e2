# Domains and citext

Both had to work on the primary, in each load mode, in distributed scans and in DDL. The options were only reasoned about, and nothing was timed.

## Domains

| Option | Verdict |
| --- | --- |
| A type OID of its own, as enums have | Every layer without a catalog would have to find the base type |
| Checks in the binder's assignments, as in PostgreSQL | Loads and corrected large writes bind no assignment |
| **The base type with the domain's OID as an annotation, and a hidden `CHECK` on each column** | Chosen. Storage, keys and scans see only the base type, and everything that enforces a `CHECK` enforces the domain |

The hidden check only casts its column to the domain, so there is one implementation and one error text. It and the inherited default are derived again at each
change of the table, which is why `ALTER DOMAIN` locks the tables. The price: a `BEFORE` trigger sees a value that PostgreSQL would already have refused, and `NOT VALID` is
refused, because an update of another column would fail for an old row.

## citext

It is a built-in type with a fixed OID, which only the extension's object names. Cells keep their spelling, and keys have the lower case, as those of `char` lack the padding.

**A trap, found by reading.** Scans translated a cast between string types as the bare column. `WHERE name::text > 'B'` would then have become a range of keys, which are in
another order, and a grouping could have relied on that order too. The cast from `citext` is therefore a call.

**A second one, found by a test.** The overloads that refuse `regexp_matches` for `citext` were registered first, and the binder takes a name's kind from its first overload.
