# Two errors for parameters differed from PostgreSQL's

**Found** by the random statements with parameters (`tests/sql/test_random_parameters.py`), in 5 of their first 15 seeds.

| Statement | SideDB | PostgreSQL | Cause and fix |
| --- | --- | --- | --- |
| `count(DISTINCT $1)` | `42P18` | `$1` is `text` | `count` takes any type, so nothing typed `$1`. `DISTINCT` now does |
| `'9999999999.99'` as an `integer` | `22P02` | `22003` | PostgreSQL stops at the digit after an overflow, before it sees the point. `parse_integer()` now has the same precedence |

**Cost.** None. **Test.** The last lines of `tests/sql/parameters.sql`.
